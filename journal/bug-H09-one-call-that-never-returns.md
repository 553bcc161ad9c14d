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
