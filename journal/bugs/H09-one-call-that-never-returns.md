# H9: A disk stayed healthy though one of its calls never returned

## How it showed

With one server's ext4 frozen, `status` still said healthy after 67 s. In the simulator, one stuck read of 4 MiB held the disk's whole window, so that no other replica could be read, and the disk was healthy too.

## Cause

A disk counted as hung only if no call of a kind finished. A frozen file system still answers the sync of a clean file, and appends go on beside a stuck read.

## Fix

The oldest write and the oldest read are each timed by themselves. The disk is hung once one write has taken 8 s, or one read 64 s. It is then named, its chunks are copied, and its waiting reads fail.

## Test

    cargo test --workspace --test store does_not_return

## Cost

One sync of 8 s now fails a disk until that sync returns, where it only ended the disk's leases. Reads can still wait for a minute behind a stuck one, during which clients use other replicas.

## Review

An independent review found that the fix failed a disk that was only slow. Saving the identity, writing an index and probing each make several syncs, and were timed as one. So a disk whose syncs all took 4.5 s was called hung.
Such a call now gets 8 s for each of its syncs, and the disk's leases are still fenced after the first 8 s. `a_disk_whose_every_sync_takes_over_half_of_the_hang_timeout_has_not_failed` fails without that.
Afterwards the promise check's `hung_disk` probe held, and `all-disks-slow` passed at a quarter of its rates with no failover.

A second independent review read the timing of calls that make several syncs (a492742), and found no fault. It ran nothing.
