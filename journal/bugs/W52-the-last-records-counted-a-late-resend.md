# W52: The last records counted a resend that the reader then left out

## How it showed

An independent review of [W49](W49-the-last-records-fell-short.md) scripted two cases. In both, the window of the last records began between the first copies of a writer's records 2 and 3, and record 2 had been resent.

- After an ordinary failover with a slow seal, `tail -f -n 2` began with one record and no error, which breaks promise 32 of [the frozen list](../../testing/promises/PROMISES.md). `tail -n 2` failed, and told its user to read again.
- If the first copy had been trimmed, `tail -n 2` gave that error every time, on a file at rest. W49's fix had brought that.

## Cause

The count took the resend for a first copy, since it found no finalized one. The reader keeps each writer's order, so it never gives that resend.

## Fix

The count goes backwards. When it meets a later record of a counted resend's writer, it stops counting that resend, and takes in one more record (`read/last.rs`). A reader that allows repeats gives such a resend, and so still counts it.
No command or gateway has to retry, which none could do once it had printed a record.

## Test

```sh
cargo test --workspace --test scripted a_slow_seal_neither
cargo test --workspace --test scripted make_up_for_a_resend
```

Both failed before the fix. The [model](../hunt-readers.md) now also counts the last records of a file at rest, as a reader that keeps order gives them.

## Cost

The count may read one chunk more. No format or message changed.

## What is left

Nothing. [W53](W53-a-follower-began-short.md) and [W54](W54-backward-numbers-in-the-last-records.md) were left, and have been fixed.

## Review

An independent review ran every history of two writers with up to four provisional first copies, resends from any record on, and counts of one to five (`after_any_failover_with_a_slow_seal`). Each had the right count and order. The test that is kept stops at three first copies.
It showed both admitted faults with marked tests, and [judged the changed tests](../replaced-tests.md#the-count-of-the-last-records-w52).
