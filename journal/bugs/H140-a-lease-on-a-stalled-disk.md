# H140: A new lease went to a stalled disk if that was the last of its rack

## How it showed

With [H139](H139-a-new-file-hid-an-overdue-sync.md) fixed, 2 of 86 runs of `endless-faults` still left records unacknowledged. In both, the disk with syncs of 2 s was the only usable one in its rack, and files were widened
just as its exclusion of a second ended. The logs don't name the successors' servers, so it is an inference that they were placed on it.

## Cause

Placement preferred the copyset with the fewest stalled disks, but every copyset in three racks had this one. Only a disk that was already known to be slow was stepped round.

## Fix

Copysets also step round a server whose disks are all stalled. As for a slow server, they settle for two racks, and never for one.

## Test

    cargo test --workspace --test catalog last_of_its_rack

It failed before the fix.

## Cost

A lease that is placed during such a stall is in two racks, and its chunks are spread later.

## What is left

A slow disk that is idle, or has only just finished a sync, isn't stalled.

## Review

An independent review stalled every subset of the disks of 3 to 6 servers in three racks. A lease was always placed, in at least two racks, and in three once no disk was stalled (`whichever_disks_are_stalled`).
It reran the test that spreads the chunks of a lease in two racks, which gets there by a crash and not by a stall. By reading, only a lease in one rack is handed over for its racks, so the fix starts no loop of hand-overs.
