# L28: A restore didn't find an open lease's replicas once they had all moved

## How it showed

A backup was taken while a lease was open, and the lease's three servers were then drained. After a restore, the lease stayed unsealed, with an alarm, and readers got an error there, although three good replicas existed on other disks.

If all three servers were also out of touch for the 15 s that the backup waits, the backup lacked their last commit mark. The lease was then sealed empty, with no alarm.

## Cause

A lease was sealed only from its own three disks, and the backup knows of no others.

## Fix

The seal of a lease that was unsealed when history was lost also takes frames from any disk on which an audit finds one of its chunks (`repair/strays.rs`). It waits until every server that is up has been audited, and all but two of the others,
since one of each chunk's three holders has then been heard. An alarm names each disk that it waits for. The disks that were found are asked to adopt the seal, so nothing is copied that needn't be.
This also works when all three of the lease's own disks have been forgotten, and it needs no commit mark.

## Test

```sh
python -m pytest testing/interop -k that_a_drain_has_moved
cargo test --workspace --test restored_leases
```

The second replaces a test that asked a backup to know what no reachable node knew ([why](../replaced-tests.md#a-backup-that-was-to-know-what-nobody-could-tell-it)).

## Cost

After `accept-loss`, readers wait at the leases that were open for at least 3 s, and until every disk has been audited once. If more than two servers are down, they wait until those are started or forgotten, even after `--without-silent`.
No format changed. In a cluster of thousands, more than two servers are always down or have a dead disk, so expect that wait there. The time that the audits take in a large cluster wasn't measured.

## What is left

The restored catalog can't wait for a server that joined after the backup and is down, since it has never heard of that server. If three such servers have a chunk, and the backup also lacks its commit mark, the lease is sealed short. That is [L104](L104-servers-newer-than-a-backup.md), which is partly open.
When one of them returns, its replica is kept and raises [the alarm of L29](L29-a-seal-from-one-old-image.md).

## Review

An independent review ran these tests. The alarm named `server forget` for a whole server, which is refused while that server has any working disk. It now names the disk, and says that two servers may stay away.
Forgetting a server that is only down can shorten a seal, but only if all three of a chunk's holders are forgotten or away, and their return then raises an alarm.
If a disk hangs after it has listed a chunk of such a lease, the seal waits for it, and the alarm is that of a frame which can't be read.
