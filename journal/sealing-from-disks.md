# Sealing from slow disks and bad sectors

**Chosen.** A restarted replica reads each replica once, and remembers what it found for the fence's retries and for adoption. A sector
that can't be read is silence for as long as that lasts, and only an operator gives up on it. It matters only if it is in the first frame that no other replica has.

## One scan

A fence timed out after 10 s and was sent again, and each try queued another scan behind those that had been given up on. With 480 MB of
open chunks on a 20 MB/s disk, 36 of 60 leases were unsealed after 100 s, by when 2,000 MB had been read.

A longer timeout only moves the size at which that happens, and cancelling alone would never finish a scan that takes longer than the timeout.
So a retry waits for the scan under way and takes its result. Adoption uses it too. Where the seal is shorter than the scan, only the frames
between the two are read: a summary's checksum can be run on from the seal's, and must arrive at the scan's.

| 300 leases, 2.4 GB, 100 MB/s, a busy machine | |
|---|---|
| Reading it once | 24 s |
| Every lease sealed | 25.3 s |
| Read by then | 2,437 MB |

The price is that rot in the minutes between scan and adoption is left for the scrubber, as rot just after adoption always was.

The other retried orders: an adoption is remembered for 30 s, a disk runs one scrub at a time, and a copy that is still queued when the leader
gives up on it is dropped. Audits read no disk. Merging reads only beyond what others have.

## Bad sectors

One unreadable sector made its replica's report fail for good, so a lease with no live replica was never sealed. Merging had the opposite fault: it took
a read error for the end of the replica, which could have cut off acknowledged records.

The hard case is a frame that one replica can't read and neither other has. Either it was never acknowledged, or both others are old images.
The disks look the same in both, so any rule gives something up.

| Rule | |
|---|---|
| An error is rot | A loose cable and two losses cut off acknowledged records. The model shows it, as `TakeUnreadableForLoss` |
| An error is silence, for ever | Built first, in 7389e51, and chosen again. It loses nothing, but one bad sector can block a file's readers until an operator comes. The simulator found that twice in its standing sweep |
| Silence for 10 minutes, and then a loss | Shipped up to c92d183, and removed. One flipped bit and two read errors that passed after 11 minutes turned `abcdef` into `ab`, with no alarm and no line in a log |

We had guessed that the timer could cost a record only after two other losses and with no live replica. Both were wrong. Each error that outlasted the timer was itself a loss, so one
real loss was enough. And adoption used the same timer, so it also removed a live replica that was the chunk's only holder. All that the timer bought was to spare an operator one command.

## Giving up

| How | |
|---|---|
| The catalog marks the replica as destroyed | Not built. It needs new replicated state, and throws away the replica's readable frames, which may be the only copies and which readers have already seen |
| The disk moves the replica to quarantine, and keeps a copy with zeros for what it can't read | Chosen. The bad sector becomes rot, for which the seal already has a rule, so the seal lost a case and gained none. The original is never truncated or swept |

The copy needs room on the disk. The first form renamed the original away and then renamed the copy in, and we took a crash between the two for harmless, since the original is in quarantine.
But the disk then had no replica, so the seal went on without its readable frames, or waited for ever below a commit mark. The original now gets a hard link in quarantine, and one rename replaces it.

## In the simulator

One seed in ten has read errors that last for an hour or two, and that don't count as losses. 4,000 seeds passed, and a timer that was put back as a mutant failed 3 of the first 158.
Simulating every second of those hours made one seed take minutes, so the cluster is frozen for most of them. The sweep takes about a quarter more steps than it did.

## Other timers

We looked for any other passing of time that can give up acknowledged data, and found none. The grace period only starts copies. A stale replica is deleted only once three holders have verified
theirs. A hung disk gives up only syncs that it never acknowledged. The trash and retention expire what somebody asked them to. The quarantine's sweep takes what lies beyond a seal, which is
acknowledged only after three losses.

One read error did act like a loss, with no timer. A replica whose end was in an unreadable part of the journal was asked to adopt its finished chunk, found itself short, and was removed as a
holder. Nothing replayed it after that. Adoption now tries the replay again, and gives no answer while it fails.

## The journal

The journal has the same rule. At first it had a weaker one: a segment was given up for good after three tries in 0.75 s, so as not to block every open
file on the disk. An independent check showed that an error that passed a second later could then cut off acknowledged records. Now the segment is kept,
and tried again when a seal asks what follows a replica's frames. The price is that after all three servers restart, a lasting bad sector in one journal keeps
that disk's open leases unsealed until an operator gives up on its replicas of them.

A retry in the background wasn't built. It could lengthen a replica that a seal had cut under the same name, and would need a durable record of each cut.
So a replica that no seal or adoption asks about stays short, and is repaired from the others like any damaged one.

The bundles after the bad sector aren't replayed. A replay takes a gap between a replica's entries to mean that its file was synced there.

## A journal that only a copy's target replayed

One seed of 195,400 left an acknowledged record unreadable for good. Two replicas of a finished chunk had rotted at the same frame, and the third had that frame only in a journal that couldn't be read for two hours.
A kept journal was replayed only for a seal, or for a replica that was asked to adopt its chunk. Repair kept choosing the rotten two as its targets, so the third was only ever asked for its bytes, and gave its torn file.

A replica now replays a kept journal before it serves a copy, too. With that switched on only once the errors had passed, the seed took the same course and recovered. A story with three servers didn't reproduce the fault,
so the test is the store's `a_copy_gets_the_bytes_of_a_log_that_has_become_readable_again`.

## Finer points, as of 0.2.0

While a skipped lease waits for absent servers, what its other replicas have verified is copied to servers that it doesn't name: at once if it is on one disk, and to three after the grace period.
The catalog lists those copies. One answers the fence, as a restarted replica, in place of a disk that is destroyed, but never of one that is silent. A seal from copies alone must reach all that was copied.
A copy also gives any good frame that the lease's own disks have lost or can't read.
From a bad frame on, the source's replicas are copied as they are, and frames that any replica verifies later take the place of those bytes. A copy that is made again keeps each good frame that it has, and takes only the others from its source. It is made again from each of the lease's disks that comes up, if either has a bad frame. A copy that may still lack some of its source's bytes can't show where the lease ends. It answers only once all three disks are destroyed, and then serves readers, and allows no seal. It is made again, at growing intervals, while its source is up.

A disk is *destroyed* once an operator forgets it, or its server shows a new disk in its place. A new disk replaces nothing while another of the server's directories has yet to open, since that one may hold the missing disk.
Nor does it replace a disk that merely isn't mounted. The catalog records each disk's mount point, and a disk stays absent if the directory at that place is now on a file system further up.
A server makes no new disk at all below a mount point of `/etc/fstab` that has nothing mounted on it.

A holder that can't read a frame of a sealed chunk is silent in the same way: it neither takes the seal's version (S11) nor stops being a holder. One whose log is erased does stop being a holder, so that the chunk can be sealed again.

Each replica is read once for all of this. A fence that is sent again joins the scan under way, and taking the seal's version reuses its result.
Scans take their turns in the disk's queue, which keeps what an append waits behind to about 19 ms of the drive's time.

The catalog remembers such a seal for however long the disk is away, unless a trim has passed the seal's end and 128 later ones in the same file.
