# H139: Creating a replica's file hid a disk's overdue sync, and appends waited for 15 s

## How it showed

The lab's `endless-faults` failed in the full CI at 89334f3, at a load average of 70 to 100. Records that were due just after a disk's syncs rose to 2 s were never acknowledged, and some chunks lacked a replica.
Copies of the scenario were then run side by side, at a quarter of its rates as in CI, with the nodes' logs kept.

| Build | At once | Runs | Failed |
|---|---|---|---|
| 49f3cdf, release | 15 | 30 | 2, by late repair |
| 89334f3 | 15 | 15 | 2, both with an overdue hand-over |
| With this fix alone | 18 to 30 | 86 | 11: ten by [H140](H140-a-lease-on-a-stalled-disk.md) and [H141](H141-late-repair-after-an-election.md), and one at a load of 267 with chunks in one rack, which wasn't traced |
| With all three fixes | 20 and 22 | 106 | 2, each with one chunk "repaired too late". The one that was traced was [a race in the lab's count](../replaced-tests.md#a-replica-that-moved-while-the-lab-counted) |
| With that count mended too | 18 | 18 | 0 |

The loads differed between the rows, so they compare the kinds of failure and not their rates. The scenario wasn't changed. All three bugs are in 49f3cdf too.

In the failed runs at 89334f3, leases on the slow disk were never failed over. The balancer widened their files, which closed them, and they then failed to drain in their 15 s.

## Cause

The watchdog calls a disk silent when writes are pending and none has finished for 650 ms, or for three times the longest recent wait. The creation of a replica's empty file counted as a finished write, though it makes no sync.
A successor lease on the same disk created one about half a second into the slow sync. That ended the silence, and taught the watchdog a timeout that outlasted the sync.

## Fix

A call that makes no sync is still timed, but its return counts only if no other write is pending. That goes for the creation of replicas' files, and for the links into quarantine.

## Test

    cargo test --workspace --test store though_it_creates

It failed before the fix.

## Cost

None was seen.

## What is left

A disk whose syncs are steadily slow is still not silent, [by design](../failure-detector.md), and its leases drain slowly.
The pieces of a copy that aren't synced, and a turn of the drain that finds its replica locked, still count as finished writes.

## Review

An independent review had a healthy disk create 400 replicas' files in 20 s, with syncs of up to 150 ms, and then idle for 40 s. It was never silent (`keeps_creating_files`).
By reading: a call that makes no sync still leaves the pending set, and each is followed by a directory's sync, which counts. A silence can now span a creation and an overlapping sync, where it spanned only the longer of them.
The last row of the table above was run before the review made the lab's count stricter.
