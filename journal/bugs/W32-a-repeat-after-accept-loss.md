# W32: A cursor repeated a record after a loss of history was accepted

## How it showed

An independent review of [W15](W15-a-repeat-after-three-losses.md) scripted it on a fake cluster. A consumer reads a record from a finalized chunk, and saves its cursor. A backup from before that lease is restored, and an operator accepts the loss.
The record's writer never had its acknowledgement, retries throughout, and sends it again. Unless the cursor listed that writer, the consumer got the record a second time, with no error.

## Cause

The lost chunks leave only a gap in the layout, and a look-back takes a gap for offsets that were never used.

## Fix

Accepting a loss makes the file's version leap (S19). If a file's version is that high, a look-back searches for the gaps across which the leases' versions leap, and counts them as gone. The resend is then `MayRepeat`, as after a trim.
Splits don't search, since a job's splits all come from one history.

## Test

```sh
cargo test --workspace --test scripted loss_of_history_is_accepted
```

It failed before the fix, with the repeat. No test does this on a real cluster.

## Cost

In a file that has had such a loss, or a million leases, each look-back makes a few more `Locate` calls, and one that crosses the loss makes a binary search.
A cursor that began before the gap fails at such a resend even if it read the file only after the loss, unless it lists the writer. One run with repeats allowed gets past it.

## Review

An independent review read the change to the look-back, but not the search for the gaps, and ran the test again. It found no fault, and made no attack of its own.
