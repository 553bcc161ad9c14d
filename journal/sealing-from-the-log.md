# Sealing from the log

**Seals that wait together share one pass over the log.** It saves most of the reads, but a restart of spinning disks is still slower than it was before the log.

A restarted replica must verify its bytes for its seal, and its extents lie mixed with all the others'. In a test of 50 replicas with 2,000 extents, scanning each by itself took 1,850 reads. Shared passes take under 200.
We built no other option. Draining first would cost a sync for each replica in each segment. Verifying every unsealed replica at the start would make the first seal wait for a log of any size.

`disk/restart-spinning-many-files.toml` cuts the power under 300 files. These are single runs on a busy machine, and the last two predate the disk's present queue:

| | Read by the three disks | Tails' lag after the cut, p99 |
|---|---|---|
| A file for each replica | 4,992 MB | 17 s |
| The log, replica by replica, in a run that was 25 s shorter | 364 MB | Some never caught up |
| The log, in shared passes | 2,651 MB | Some never caught up, and 230 chunks still lacked a replica at the end |

We guessed that the scans were all of the delay, and they aren't. The rest hasn't been traced. The suspects are the tails' own reads of the cold log, and the syncs of the drain and of 300 adoptions.
