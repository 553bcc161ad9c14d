# Repair that doesn't hurt appends

The leader keeps the operator's byte budgets, which bound the network, and each disk's queue protects appends. The throttle that this page describes, which cut the budgets when appends
slowed, was removed once there was that queue. Without it, one run of `repair-on-slow-disks.toml` on ten cores of its own had a p99 of 35 ms over the same 16 s, against 19 ms before the fault, and was repaired in 10.3 s.

The aim: while a rack is repaired, append p99 stays within twice what it was, or 50 ms, and with no appends repair uses at least
70% of its budget. Every figure here is from one run, on 32 cores with a load average of 60 to 220 from other work. Only large
differences mean anything.

## Where the budget is kept

A rack's and the cluster's budgets can only be kept by the leader, so all three are, as token buckets that may go into debt. That
was also why the leader drives scrubbing: a modest 8 MB/s chosen by each of 1,000 servers on one machine is 8 GB/s.

## Each server with a disk of its own

`tallyfs-lab run testing/lab/scenarios/large/repair-on-slow-disks.toml --dir /dev/shm`: 15 servers whose disks flush 50 MiB/s, 10 MB/s of
appends, and about 1.1 GB to copy. The p99 before was 10 to 18 ms. The time includes 4 s of grace, and the p99 is over the 16 s
after that, so it flatters the quicker repairs.

| | p99 | Repaired in |
|---|---|---|
| No throttle | 313, 306 ms | 8.1, 7.6 s |
| Budgets that halve when latency rises | 163 ms | 24.0 s |
| And each copy synced in slices of 10 ms | 83 ms | 14.4 s |
| And each server opening at 16 MB/s | 45, 39 ms | 13.0, 13.3 s |
| And a higher floor for the cluster | 55 ms | 11.0 s |
| And "slowed" from 20 ms, not 25 (**as built**) | 52 ms | 11.8 s |
| The same, but skipping syncs when behind the pace | 126 ms | 10.9 s |

So as built it misses 50 ms here by a little.

**Wrong guess: that the rate is what matters.** The first version was three times slower than no throttle, and still missed by far.
A copy synced every 4 MiB, which on this disk is 80 ms that an append waits behind, however seldom it happens. No cut in rate
could help, so the budget went on falling. Smaller flushes made repair both gentler and quicker.

**Halving from the limit is too slow.** From 100 MB/s it took seconds to get below what the disk could do, and those seconds were
the p99. Each server now starts low and grows.

**A fixed floor is too low.** With the machine so busy that p99 was 181 ms before any fault, `testing/lab/scenarios/rack-loss.toml` failed: 148 MB
took 12.9 s, which is about what the cluster's floor of 8 MB/s allows. The floor now grows with the square root of the servers. The
scenario has passed twice since, in 4.5 and 4.9 s, but the machine wasn't as bad either time.

**Slices cost more where a sync is slow whatever its size.** With 100 ms added to every sync on half of the surviving disks, that
scenario's repair took 12.1 s, against its 10 s deadline. Skipping a slice's sync when the copy is behind got it to 10.4 s, but is
the last row above: on a disk short of bandwidth, falling behind is just when flushes must stay small. It was taken out again.

## 200 servers on one disk

A rack of 40 is killed under 20 MB/s of appends.

| | p99 before | p99 during | Repair |
|---|---|---|---|
| `testing/lab/scenarios/large/rack-of-40.toml`, on the real disk | 29 ms | 30 ms | 1,243 MB, done 8.6 s after the kill |
| `cargo xtask bench repair rack` | 69, 32 ms | 44, 101 ms | 998 MB at 169 MB/s |
| `cargo xtask bench repair unthrottled` | 13, 25 ms | 206, 362 ms | 570 MB at 950 MB/s |
| `cargo xtask bench repair idle`, in memory, with a budget of 200 MB/s | | | 716 MB at 199 MB/s |

The scenario's window is 23 s, mostly after the repair. The drill's are 3 s each, and with the throttle off the repair was over
within one. These were before the last two changes to the budgets, and the drill's noise is as large as what it measures.

The drill kills two more servers, so that a few chunks have one copy. Those 2 to 5 were gone from the count within 0.3 s, out of
repairs of up to 6 s. When the 42 came back on their old disks, the surplus was collected in 2 to 4 s with no further copy, the disks
held exactly three replicas of each chunk, and `fsck` was clean.

## Restarts, rot and a soak

- `testing/lab/scenarios/rolling-restart.toml` copied 30 MB, with 200 MB preloaded. An end-to-end test checks that no finished chunk moves.
- `testing/lab/scenarios/rot.toml`: no flipped bit reached a reader, and all were repaired within 14 to 17 s, most of it spent finding them.
- `cargo xtask bench repair soak`, 30 minutes of 6 MB/s with retention by size and by age, and a file purged each second:

| Minute | Disk, MB | Chunkservers' heap, MB | Their descriptors | Coordinators' heap, MB | Their descriptors |
|---|---|---|---|---|---|
| 2 | 418 | 101 | 380 | 11 | 118 |
| 10 | 405 | 116 | 374 | 19 | 119 |
| 20 | 426 | 119 | 381 | 28 | 118 |
| 30 | 418 | 121 | 423 | 37 | 118 |

The figures are for all six chunkservers, and all five coordinators. **The coordinators aren't flat**: each gains 0.2 MB a minute.
That is about what its log and its remembered answers should take, and the log was allowed 32 MiB. It is now allowed twice the size of
the snapshot, from 1 to 32 MiB. In a second soak the five together went from 20 MB at minute 1 to 28 at minute 7, and 31 at minute 13.
That is slower towards the end, but too short to show it flat. The answers still grow, to 100,000.

A third soak, at commit 1c62cb7, ran the full 30 minutes. Disk (396 to 438 MB), descriptors and the chunkservers' memory (about 235 MB for the six)
were flat after the first few minutes. The five coordinators together went 20, 30, 33 and 35 MB at minutes 1, 10, 20 and 30. That is 40 kB a minute
each towards the end. We put it down to the answers that the catalog remembers, two for each file that the soak makes and removes. Three soaks side
by side, at 2238b8b, showed that to be so. These are the five coordinators together, in MB:

| Minute | 5 | 15 | 25 | 35 | 45 | 55 |
|---|---|---|---|---|---|---|
| The soak as it is | 20.1 | 25.8 | 27.0 | 28.0 | 29.5 | 32.4 |
| Without the file that comes and goes | 17.5 | 21.6 | 22.9 | 23.8 | 23.8 | 23.4 |
| As it is, after 300,000 calls of `mkdir` | 169 | 164 | 164 | 163 | 163 | |

With no changes to names it is flat after half an hour, and with the table of answers already full it is flat throughout. While that table filled,
a follower went from 12 MB at 25,000 answers to 29 at 100,000, and stayed between 31 and 41 from 125,000 to 300,000. So **it is bounded, at about
30 MB a coordinator** more than an empty one takes. The soak alone would get there in about 14 hours.

On a quiet machine, `testing/lab/scenarios/large/rack-of-40.toml` at b997701 had a p99 of 3.9 ms before the kill, and 11 ms over the 23 s from 2 s after it.
Every chunk was back at three copies 6.3 s after the kill, so most of that window is after the repair.

## A returning rack stalled appends

For 0.4 to 2.3 s in `testing/lab/scenarios/large/rack-of-40.toml`, with no failover. With the data in memory it didn't happen. A small test that
deleted 1.2 GB beside a syncing writer showed only 40 ms, which seemed to clear deletion, wrongly. The disk's own counters, read every
100 ms, showed it: the 40 servers deleted their surplus at once, the file system sent 900 MB of discards in 0.3 s, and flushes fell from
about 280 in each sample to 6.

While there are appends, surplus is now deleted under the budgets, at a third of its size. The longest append around the return went
from 581 ms to 71 ms, and in a shorter variant from 200 ms to 21 ms. Retention and the trash aren't paced.

## Rot on a busy host

`rot.toml` failed in CI with one chunk whole on only two servers. It allows 17 s to find and mend 18 flipped bits. These runs were at a quarter of its load, on 32 cores with a load average of 55 to 120.

| Runs | Appends' median latency | Time to repair |
|---|---|---|
| Ten | 35 to 84 ms | 7.0 to 15.9 s |
| Three | About 300 ms | Over 17 s. Each was whole within a further 20 s |
| Three of `444491b`, as a release build | 43 to 61 ms | 6.8 to 10.2 s. This code, as a test build, took 9.5 to 12.4 s beside them |

The servers' logs show damage still being discovered for most of that time. The likely cause is that beside appends a scrub pauses for 30 times as long as each read took, and a busy host lengthens every read.
Whether the gap to `444491b` comes from the build or from the code wasn't settled. The scenario hasn't been changed.

The pause now counts only the time that a read had the drive, and not its waits for a turn or a thread. At a load average of about 110 that showed no gain: three pairs of runs, side by side, took 5.1 to 7.9 s with it and 5.8 to 6.6 s without. It wasn't tried on a host as starved as the one that failed.

## Discards wait for last copies

`the_last_copies_are_rescued_ahead_of_the_verification_of_seals` failed after unrelated changes had moved its timing. Its log showed why: two excess replicas were discarded, and each voided the receipt of every copy that was under way to that disk (S20).
The 14 copies that the first caught had to be verified again, which took 78 s on those disks, and the ten chunks that were still at one copy matched the ten that the second caught.
An excess replica now stays while a last copy is being made to its disk, and a later audit discards it. Trimmed and removed chunks are deleted as before, since they void no receipt. The test is unchanged.
