# L104: A restore seals a lease short if its chunks are on servers that are newer than the backup, and down (open)

## How it showed

[L28](bug-L28-restore-and-moved-replicas.md) admitted it, and an independent review reproduced it. A lease's three servers were out of touch during a backup, which therefore lacked their last commit mark. New servers joined, and the three were drained onto them.
The backup was restored, and `accept-loss` was run while the new servers were down. Readers got an empty file, with no error and no alarm.

The records had been acknowledged before the backup, so the limit of promise 79 doesn't cover them. This breaks promises 26 and 70 of [the frozen list](../testing/promises/PROMISES.md).

## Cause

The restored catalog has never heard of those servers, so it can't wait for them, and `accept-loss` doesn't count them as silent.

## Fix

None was built, and none is complete. Take a second history, in which the lease got no records beyond the backup's mark and no server joined. The backup is the same, the three disks have no more of the lease, and no other server speaks.
There the lease must be sealed, since promises 67 and 79 don't allow a restore to wait for servers that don't exist.

Chunkservers could remember how many servers had joined, and a restore could wait for that many. That needs a new message and a new field on disk. It does nothing if the servers that heard of the new ones have been retired too, which is the usual end of such a drain.

## Test

    cargo test --workspace --test restored_leases joined_after_the_backup

The test with those servers down is expected to fail. The other passes: if they are up, every record is found.

## Cost

None.

## What is left

All of it. The guide now says to start such servers before `accept-loss`. When one returns later, its replica is kept and reported, as in [L29](bug-L29-a-seal-from-one-old-image.md).
