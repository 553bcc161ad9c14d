# H60: A commit group's second sync slows appends beside scans (open)

## How it showed

With the fix of [L33](bug-L33-two-damages-in-the-last-group.md), the simulated scenario of scans beside appends gave appends a p99 of 103 ms, where it had given 40 and its limit is 50. The scans got 42% of the spare bandwidth, where they had got about 50%.
Those drives take 5 ms for a sync, and serve one request at a time. The lab's `disk/scans-beside-appends` and `disk/repair-beside-appends` were not run, and may miss their limits too.

## Cause

A group that doesn't fit in earlier filler takes two durable writes, and each queues behind the reads in the disk's window. An append waits for the group before its own too, so it waits for four windows and not two.

## Fix

None has worked. The window was made to give no turn until a group's last write had begun, which gave 91 ms and 35%. Giving none until that write had ended gave 78 ms and 30%. Both were removed.
Filler ahead of every group would save the second sync, but would write the whole log twice, and wasn't built.

The fix of L33 stays, since lost data is worse than a slow append.

## Test

    cargo test --workspace --test repair_beside_appends within_50_ms

It is marked as expected to fail.

## Cost

Nothing is lost, and no lease is failed over.
