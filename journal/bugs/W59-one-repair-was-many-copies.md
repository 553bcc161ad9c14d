# W59: One damaged replica was mended many times over

## How it showed

An independent review of [L63](L63-a-frame-that-a-copy-had.md) saw a replica mended in place, and then dozens more copies to the same disk within a second. They move no data, since the disk has the chunk by then.
But each takes a log entry and a chunk's worth of repair's budget, and `repair status` counts its bytes as copied. Nothing is lost.

## Cause

The leader went by the disk's last report of damage until the server's next heartbeat.

## Fix

A copy that succeeds takes the replica off that report, and drops the cached statuses of the disks. The next heartbeat lists the replica again if it is still damaged.
Until that heartbeat no excess replica of the chunk is discarded, as before. Without that rule, `an_excess_replica_in_an_unreadable_log_saves_a_chunk…` saw one go before a third holder had reported its own rot.

A first attempt at this was dropped because the test's second seed still counted more than one copy. A trace of that seed shows three: the mending, and two moves to a third rack, one of them ten seconds before the rot.
The test counted every copy since the cluster's start, and [now counts from the rot](../replaced-tests.md#the-count-of-copies-that-mend-a-replica-w59).

## Test

    cargo test --workspace --test known_faults mended_by_one_copy

Before the fix its three seeds made 39, 49 and 14 copies after the rot. Each now makes one.

## Cost

The table of the disks' statuses is built once more for each replica that is mended in place, at most once in a cycle of the scheduler.

## What is left

A report that was made just before the copy ended, and is used just after, can still cause a copy that moves no data.

## Review

An independent review ran the changed test and both tests of an excess replica in an unreadable log. It only read the rule for discards. Every discard of an excess replica passes `can_discard`, and a replica leaves the report only after a copy has verified it.
So an excess replica goes no sooner than it did before the fix.
