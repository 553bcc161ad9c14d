# L104: A restore seals a lease short if its chunks are on servers that are newer than the backup, and down

**Fixed from level 1, by [witnesses](../witnesses.md).** The second design below was built: each log position counts the servers that have joined, and the seal waits for those that the restored catalog doesn't know. `server forget --unknown` gives up on them. The refusal described below remains only for backups at level 0. The rest of this entry describes 0.1.0.

## How it showed

[L28](L28-restore-and-moved-replicas.md) admitted it, and an independent review reproduced it. A lease's three servers were out of touch during a backup, which therefore lacked their last commit mark. New servers joined, and the three were drained onto them.
The backup was restored, and `accept-loss` was run while the new servers were down. Readers got an empty file, with no error and no alarm.

The records had been acknowledged before the backup, so the limit of promise 79 doesn't cover them. This breaks promises 26 and 70 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

The restored catalog has never heard of those servers, so it can't wait for them, and `accept-loss` doesn't count them as silent.

## Fix

The backup does show which leases are at risk. It waits 15 s for each lease to report or be sealed, and one whose servers are out of touch runs out in that time and is skipped.
If a restored catalog has such a lease, `accept-loss` now refuses. It names the files, says to start every server that joined after the backup, and gives the command to type then, which is `accept-loss --without-silent`.
With those servers up, every record is found. A backup with no skipped lease is restored as before.

## Why that isn't complete

The refusal rests on the operator's word, and the seal itself doesn't wait. Take a second history, in which the lease got no records beyond the backup's mark, was sealed, and no server joined. The backup is the same, the three disks have no more of the lease, and no other server speaks.
The disks remember a later log position in both histories, and it doesn't say what was decided. In the second the lease must be sealed, since promises 67 and 79 don't allow a restore to wait for servers that don't exist.

That argument holds only for what disks store today. These would do better. Each needs a new format or message, and **none was built**:

- A disk could remember each lease whose chunks it discarded, and how far they went. The seal would then wait in the first history and not in the second. That fixes the case above, though the record has to last as long as any backup may be restored.
- Chunkservers could remember how many servers had joined, and a restore could wait for that many.
- The catalog could keep a mark on such a lease after `accept-loss`, so that its seal waits for a command of its own. That too ends in the operator's word, but for each lease.

The first two do nothing if the servers that remember have been retired and forgotten, which is the usual end of such a drain. No format helps then, since no node that speaks has seen either history, and only the operator can know.

## Test

    python -m pytest testing/interop -k asks_for_newer_servers
    cargo test --workspace --test restored_leases joined_after_the_backup

The first failed before the fix. Of the other two, the one that gives `--without-silent` while those servers are down is expected to fail. The other passes: if they are up, every record is found.

## Cost

Restoring a backup that has a skipped lease takes one more command, even if no server has joined since. No format or message changed.

## What is left

The lease is still sealed short if `--without-silent` is given while the newer servers are down, or if they all stop before the seal. Nor is there a refusal in these cases:

- The coordinators went back to old images of their disks, with no `restore`.
- The lease had neither reported nor been skipped when the backup was taken, as when its seal was still under way after 15 s.
- The lease was left unsealed by an earlier `accept-loss`.

When such a server returns later, its replica is kept and reported, as in [L29](L29-a-seal-from-one-old-image.md).

## Review

An independent review found that an ordinary restore doesn't meet the refusal. It ran one with a server down during the backup, and two whose chunkservers started 30 s after the coordinators, and none needed `--without-silent`.
A restored leader proposes nothing until the loss is accepted, so it can't skip a lease meanwhile. The end-to-end tests of restores still pass. The check of the promises wasn't run again, but by reading, its backups are taken with every server up.
