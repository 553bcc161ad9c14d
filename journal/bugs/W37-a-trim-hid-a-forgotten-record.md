# W37: A reader of the last records gave a resent record out of order, after a trim took a record that it had forgotten

## How it showed

An independent review of [W36](W36-the-last-records-out-of-order.md) scripted it. A reader of the last records gave a writer's record 3, and then forgot that writer to make room for others. A trim took record 3. The reader then gave the resent record 2, with no error.
That breaks promise 19 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

The reader looked back for the writer that it had forgotten, and then took the record to be in order because it had found no later one. It didn't ask whether the look-back had met a hole in what the reader had delivered.

## Fix

If it has, the record goes through the duplicate filter, which stops the reader with `MayRepeat`, as it does any other reader.

## Test

```sh
cargo test --workspace --test scripted after_a_trim_of_a_forgotten
```

It failed before the fix, with the record out of order.

## Cost

Such a read now fails, and has to be made again. No format or message changed.

## Review

An independent review read the fix, and found no way past it to a record out of order. It errs towards `MayRepeat`, even for a writer that the reader never saw. The review also read the simulator's narrower excuse for a late record after a trim, and found that it only adds conditions. It made no attack on either.

A second independent review attacked it with [a test against a model](../hunt-readers.md), and found no way past it. With the fix taken out, that test failed in one seed of about a hundred.
