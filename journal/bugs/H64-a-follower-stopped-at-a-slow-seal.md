# H64: A follower from the end stopped with `OutOfOrder` because a seal was slow

## How it showed

[A test against a model](../hunt-readers.md) found it. `tail -f` began between two records that one writer had in flight. The lease failed over, its seal stayed provisional for over 3 s, and the writer resent both. The follower stopped with `OutOfOrder`,
which says that a copy was lost, though none was. That breaks promise 28 of [the frozen list](../../testing/promises/PROMISES.md). A bounded read of the last records could fail in the same way.

## Cause

The look-back of such a reader skips a provisional chunk after 3 s. Having found no first copy, and having given a later record, the reader could neither drop the resend nor give it, and stopped.

## Fix

It now becomes as strict as any other reader, and looks back again. That look-back waits for the seal. The resend is then a duplicate, or is truly late.

## Test

```sh
cargo test --workspace --test scripted waits_for_a_slow_seal
```

It failed before the fix.

## Cost

Such a follower gives nothing until the seal is finalized, and waits for later seals too. A bounded read fails with `Unfinalized` if that takes longer than its timeout. No format or message changed.

## Review

An independent review read the fix, and ran [the model](../hunt-readers.md#review) on new seeds. It found no fault. The retry can't loop, since forgetting writers ends the mode that asks for it.
