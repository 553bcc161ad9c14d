# W52: The last records counted a resend that the reader then left out

## How it showed

An independent review of [W49](bug-W49-the-last-records-fell-short.md) scripted two cases. In both, the window of the last records began between the first copies of a writer's records 2 and 3, and record 2 had been resent.

- After an ordinary failover with a slow seal, `tail -f -n 2` began with one record and no error, which breaks promise 32 of [the frozen list](../testing/promises/PROMISES.md). `tail -n 2` failed, and told its user to read again.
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

Both failed before the fix. The [model](hunt-readers.md) now also counts the last records of a file at rest, as a reader that keeps order gives them.

## Cost

The count may read one chunk more. No format or message changed.

## What is left

If a second seal cuts records between the count and the read, a bounded read still says to read again, and a follower begins with that many fewer, as [the guide](../docs/guide/client.md) says. The records that are cut were never acknowledged, and the follower misses none after its start.
A writer that marks records as resent and numbers them backwards can make its file's last records more than were asked for. The fix has had no independent review.
