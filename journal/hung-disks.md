# Hung disks

**Chosen.** The store counts the reads and the syncs that are pending and that have finished. A disk with calls pending and none
finishing is *stalled* after 0.4 s, which only steers leases and copies away, and *hung* after 8 s, which fails it. It is taken back
when every call has returned and a test write succeeds.

## The problem

A disk was failed only by an error. With one of twelve hung (3 servers, 16 files, a preloaded library that blocks its reads and syncs),
four files got no acknowledgement in 40 s, `status` said healthy for the first 20, and its 8 chunks still counted. There were five causes:

- Nothing timed a disk call.
- With three servers, a complaint of slowness was put off as futile, though the server had three sound disks.
- Placement chose the hung disk again, since it had no load.
- Each decision was written to all of a server's disks in turn, so the hung one held up adoptions on the others.
- Disks were opened in turn, so it would hold up a start too.

## Options

Only the last was built. The others were ruled out on paper.

| Sign of a hang | |
|---|---|
| Any one call takes too long | A flooded disk has such calls, and failing it would add repair to the flood |
| A periodic test write takes too long | The same, and it writes to every idle disk for ever |
| No call finishes | A slow disk finishes some. Reads and syncs are counted apart, since the page cache answers reads |

Waiting is counted in ticks, so a paused process blames nobody. 8 s is just over the 7 s that a hard disk may spend on a bad sector.

## Measured

The same run, on a machine at a load of about 130:

| | Before | After |
|---|---|---|
| Slowest append | 20 s, and refused | 0.76 s |
| `status` names the disk | Never | 8.4 s |
| Its chunks are copied | Never | 10.3 s |
| The server's threads, after 10 s and 36 s | | 24, 24 |
| A clean stop, and a start, with the disk still hung | | 1.1 s, 1.4 s |

No disk was called hung in `testing/lab/scenarios/speed/swamped-disk.toml` or `flood-slow-disks.toml`.

**Missed.** In a flood a primary excuses lag for longer, and doesn't know that the disk has stalled. Offered 300 MB/s, which that busy
machine couldn't carry, the eight leases of a hung disk ended after about 0.9 to 1.9 s.

## Wrong guesses

- The first ping of an idle disk only read. The simulator found a disk whose syncs alone hung, and that was never noticed. It now syncs too.
- A server that went on without a slow disk registered a newly added one alone. The leader took that for a replacement, and the slow disk for destroyed.
  An independent check found it. At first a new disk waited until every directory had answered (db189d9). That missed an old disk that answered with an error,
  and let a hung disk hold up a server that had only new ones besides. Now a registration says whether any directory is unopened, and while one is, nothing counts as replaced.
  It is a request and a command of its own, since a new field in `Register` would have made existing Raft logs unreadable.
- A removal can't be abandoned like other calls. It would take effect when the disk came back, perhaps after a newer order to hold the replica (S20).
- A leader with a hung disk was expected to stop the cluster. It doesn't, since its followers are a quorum. But it led on for ever, unnoticed and
  with no snapshots, so it now hands over.
