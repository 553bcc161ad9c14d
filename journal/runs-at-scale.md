# The runs at scale

This is the record of every run. [The performance report](../docs/performance.md#earlier-builds) has the current figures.

Tallyfs is meant for 4,000 servers holding 47 million chunks, and taking 2 GB/s. This is what has been measured of that, on
what, and what should give way first. [journal/growing-to-size.md](growing-to-size.md) has what was changed on the way.

The first two parts ran on **one quiet 32-core VM** with 125 GB and one disk, over loopback and without TLS. A range covers all the
runs that were made there, and the number of those is in brackets. [The third part](#with-wide-files) repeats the second with wide files.

```
cargo build --release
target/release/tallyfs-lab scale idle       # 2 minutes, 3 GB of memory
target/release/tallyfs-lab scale restart    # 2 minutes
target/release/tallyfs-lab scale table      # 10 minutes, 13 GB of memory and 10 GB of disk; --help lists its trials
target/release/tallyfs-lab run testing/lab/scenarios/large/1000-servers.toml --report out
target/release/tallyfs-lab run testing/lab/scenarios/large/47-million-chunks.toml --report out
```

## 1,000 real chunkservers

Each is a process of its own, in 25 racks, with 4 MiB chunks and five coordinators.

| | Goal | Measured |
|---|---|---|
| `dev --servers 1000 --racks 25` is ready | 30 s | 1.4 to 2.3 s (5) |
| The largest idle server's memory, as `ps` shows it | 16 MiB | 13.3 MiB at first, 14.3 with leases, and 14.6 after them. All but 2.6 to 4 of that is the program's pages, which they share |
| Idle CPU, the coordinators' included | 2 cores | 0.4 to 0.5 when empty (4), and 0.75 with data to scrub (1) |
| The same, until 300 unused leases are given back a minute later | 2 cores | 1.8 to 1.9 (3): one secondary of each still pings its primary ten times a second |
| One that holds 35,000 replicas restarts, and takes an append | 5 s | 0.16 s, in 18 MiB (1). Its files were out of the page cache, but not its inodes |

With the present write path, at `b4dcbb8`, two 4-core VMs had 12.8, 13.8 and 14.2 MiB, and 1.6 to 1.8 cores with unused leases.

With a log on each disk, these were measured again. Each is a single run, **on a machine with no core to spare**, and misses are in bold.

| | Goal | Measured |
|---|---|---|
| The largest of 1,000 servers | 16 MiB | 14.3 MiB at first, 15.7 with leases, and 15.7 after them |
| 100 servers that have taken 9 MB each, from 20 to 130 s later | 16 MiB | The median had 15.1 to **19.0**, and the largest **19 to 25** |
| Idle CPU of 1,000 servers, the coordinators' included | 2 cores | 1.6 when empty, 1.7 with data, and **3.3** with unused leases |
| 1,000 servers are ready | 30 s | **32 s** |

A server gives back what it needed within about 20 s. What comes and goes after that seems to be the scrub's buffers, since a cluster with so little data scrubs all of it every few seconds.
The program's own pages are 11.4 to 13.5 MiB of each figure, depending on how its file came into the page cache. An idle disk holds its replicas, a reserve file of 256 KiB, and an empty log.

With 3,000 producers on 300 files, a rack of 40 is killed for ten seconds. The history checked clean: 55,522 records, on 1,518
replicas. The median append took 3.1 ms, the p99 24 ms and the worst 133 ms. The plot is of an earlier run, on a busy machine, where the worst took 384.

![A rack of 40 dies and returns](scale-1000-servers.svg)

## 47 million chunks

Five real coordinators hold 47 million chunks and 141 million replicas. Those are on 4,000 [fake chunkservers](../testing/lab/README.md#synthetic-chunks), which
speak the real protocol on their own connections, but have no bytes. Six real servers take appends while members are killed. A
lease can't mix the two kinds, so leases, seals and look-ups are timed on the fake servers, and include no chunkserver's sync.

The trials add to the table, so the later ones had 53 million chunks. The figures are from two fillings of it.

| | Goal | Measured |
|---|---|---|
| The largest member's memory, at its peak | 64 B a chunk | 46 to 53 B, and 59 with a million files as well |
| Leader killed, until the next lease | 1.5 s | 0.80 to 0.91 s (3). The slowest append under a live lease took 15 ms |
| All members killed, until a new client appends and reads | 10 s | 4.4 s (1), with every server heard at 4.9 s. No append stalled, and no copy was started |
| The same, with the snapshots out of the page cache | 10 s | 3.9 to 5.2 s (4), and 6.0 s with 53 million chunks and a million files, when every server was heard at 7.5 s. The slowest append took 76 ms |
| A wiped member votes again | 60 s | 4.8 to 7.8 s (3), with no election |
| Finished chunks | 5,000/s | 5,500/s, all that were offered, in 100 hand-overs a second (3) |
| Look-ups of 16 chunks, at the same time | 50,000/s | 55,000/s, all that were offered, on 4.3 of the leader's cores (3). Their p50 was 2 to 3 ms, and their p99 30 to 89 |
| A rack falls silent | no election | None (3). The first copy was made 1 to 2 s after the grace period, of 1.3 to 1.4 million. They went at 330 a second, which is the budget |
| A million files in one directory | | Made in 32 s, and listed in 2.5 s, in pages of 1,000 (1) |
| The leader at rest | | 0.35 cores |

Leases and seals were timed throughout, at 100 of each a second, and no trial had an election. A lease is timed from a client's asking. A seal is timed
from an operator's request, through the fence, to the client having the next lease. The goal is a p99 within 20 ms during a snapshot or a rack's loss.

| While | Lease p50, in ms | p99 | Seal p50 | p99 |
|---|---|---|---|---|
| nothing else happens (2) | 3.4 to 4.4 | 9 to 11 | 4.9 to 6.2 | 13 |
| a snapshot is written (3) | 4.4 to 5.9 | 8 to 12 | 6.3 to 7.8 | 12 to 18 |
| a rack's loss is planned and repaired (3) | 4.3 to 4.6 | 10 to 11 | 5.7 to 6.1 | 11 to 13 |
| the whole table is encoded for a wiped member (3) | 3.7 to 4.8 | 11 to 18 | 5.0 to 6.8 | 12 to 18 |
| a million files are listed (1) | 4.1 | 8 | 5.4 | 11 |
| 55,000 look-ups and 5,500 chunks a second come as well (3) | 6.3 to 8.5 | **28 to 44** | 7.9 to 11 | **29 to 46** |

A snapshot took 60 to 870 ms, so that row has only 35 to 120 samples a run, and its slowest seal took 28 ms. The last row's tail wasn't traced.

**These figures need the cores and the disk to be there.** With the VM shared, at a load average of 35 to 135, the same p99s were 25 to 164 ms,
look-ups fell as low as 6,500 a second, and a cold restart of five members on one crowded disk took 12 s in two runs of three, which stalled appends
for up to 3.4 s. A leader with only two threads tops out at 39,000 look-ups a second.

Under the checker, 200 producers append through the same faults, and the history is clean. In this run, on the busy machine, the leader and a primary die
together at 10 s, which stalls that primary's files for 1.06 s, and causes the only copies. While all five members are away,
appends and tails carry on, and scans wait.

![The leader is killed, then every member, and then one is wiped](scale-47-million-chunks.svg)

The synthetic chunks are kinder than real data in one way. Their leases are 512 chunks long, where the average at 2 GB/s would be 6. Memory is the
same either way, but a real snapshot would be about 21 B a chunk and not 16, and a look-up would span three leases' holders and not one.

## With wide files

The full table and the timing scenarios were run again at `8be0507`, on a 32-core VM that ran nothing else. **Each figure is a single run**, and misses
are in bold. No older commit ran beside it, so a difference from the figures above may come from the machine, or from any change in between.

### The full table

| | Goal | Measured |
|---|---|---|
| The largest member's memory, at its peak | 64 B a chunk | 47 to 56 B as the trials went on, and 61.7 with a million files as well |
| Leader killed, until the next lease | 1.5 s | 1.05 s. The slowest append under a live lease took 11 ms |
| All members killed, until a new client appends and reads | 10 s | 4.2 s, with every server heard at 4.8 s. The slowest append took 23 ms, and no copy was started |
| The same, with the snapshots out of the page cache | 10 s | 3.6 s, with every server heard at 4.1 s. The slowest append took 50 ms, and no copy was started |
| A wiped member votes again | 60 s | 7.8 s, with no election |
| Finished chunks | 5,000/s | 5,500/s, all that were offered |
| Look-ups of 16 chunks, at the same time | 50,000/s | 52,700/s of the 55,000 offered, on 3.5 of the leader's cores. Their p50 was 44 ms, and their p99 94 |
| A rack falls silent | no election | None. The first copy was made 2.2 s after the grace period, of 1.5 million. They went at 299 a second |
| A million files in one directory | | Made in 35 s, and listed in 2.3 s |
| The leader at rest | | 0.36 cores |

| While | Goal for the p99, in ms | Lease p50 | p99 | Seal p50 | p99 |
|---|---|---|---|---|---|
| nothing else happens | | 4.7 | 34 | 6.6 | 41 |
| a snapshot is written (19 leases and 16 seals) | 20 | 4.0 | 14 | 7.7 | 11 |
| a rack's loss is planned and repaired | 20 | 4.4 | 15 | 5.7 | 16 |
| the whole table is encoded for a wiped member | | 4.7 | 29 | 6.7 | 25 |
| a million files are listed | | 4.1 | 12 | 5.7 | 14 |
| 52,700 look-ups and 5,500 chunks a second come as well | | 17 | 36 | 19 | 40 |

Every goal was met, but two things are worse than before, and neither was traced. Look-ups fell behind what was offered, and their p50 rose from 2 or 3 ms
to 44, so there may be little room above the goal. The p99s with nothing else happening are three times what they were, and would have missed 20 ms had that trial had the goal.

### The scenarios

The checker found no violation in any of these 16 runs. Two missed a limit. Where a cell has several figures, each is a run.

| `testing/lab/scenarios/` | Data | What | Limit | Measured |
|---|---|---|---|---|
| `large/47-million-chunks` | On disk | Longest stall | 2,000 ms | 1,024 |
| `endless-faults` | In memory | Longest stall | 2,000 ms | 729 |
| `speed/pause` | In memory | Longest stall | 600 ms | 188, 222, 209 |
| | | p99 from 2 s after | 50 ms | 2.4, 2.8, 2.4 |
| | On disk | Longest stall | 600 ms | 341, 264 |
| | | p99 from 2 s after | 50 ms | 41, 25 |
| `speed/kill` | In memory | Longest stall | 200 ms | 89, 85, 75 |
| | | p99 from 2 s after | 50 ms | 6.2, 2.3, 2.1 |
| | On disk | Longest stall | 200 ms | 124, 154 |
| | | p99 from 2 s after | 50 ms | 30, 24 |
| `speed/hand-overs` | In memory | p99 while every lease moves | 50 ms | 2.1, and 1.8 before |
| `speed/swamped-disk` | In memory | Longest stall | 6,000 ms | 1,979, with nothing stored twice |
| **`speed/flood`** | On disk | Acknowledged | At least 300 MB/s | 358 |
| | | The quiet file's p99 | 250 ms | **308** |
| | | Stored twice | 0 | **0.01%**, with no failover counted |
| **`speed/flood-slow-disks`** | In memory | Acknowledged | At least 200 MB/s | 216, with nothing stored twice |
| | | The quiet file's p99 | 250 ms | **252** |

The floods' misses weren't traced. `flood` ran straight after three other scenarios had written to the same disk, and [on a rested one](performance-until-0.1.0.md#the-scenarios-as-they-are-committed)
an earlier commit took 440 MB/s, with a quiet file's p99 of 111 to 212 ms. In `flood-slow-disks`, the lab reported that its generator was a limit.
`speed/long-overload` and the 1,000 real chunkservers weren't run again.

### A stall after the coordinators restart

With every node on one disk, two later runs of three of `large/47-million-chunks` stalled all appends once the coordinators had restarted together. That is **neither reproduced nor explained**. With a log on each disk, and 400 fake
chunkservers in place of 4,000, two runs on a busy machine passed. Their longest stalls were 1,372 and 350 ms, and the cluster was without a leader for 6.3 and 5.4 s of the 10 that a lease lasts.
[The journal](growing-to-size.md#a-stall-that-didnt-come-back) has what was seen. It didn't recur in [the one run after the latest fixes](last-runs-at-scale.md) either, which had its data in memory.

## 300 million chunks

One real coordinator held 300 million synthetic chunks and 20,000 idle leases, on 4,000 fake chunkservers of twelve disks. This is one run, on a VM of eight cores that the fake servers shared. With one member, no election was tried.

    tallyfs-lab scale table --chunks 300000000 --disks 12 --leases 20000 --coordinators 1 idle baseline restart   # 30 minutes, 17 GB for the coordinator

| | Goal | Measured |
|---|---|---|
| Memory | 64 B a chunk | 55 B |
| The leader's CPU | 2 cores | 1.15 at rest, and **2.13** while leases and seals were being timed |
| A lease | | 23 ms at the median, and 103 at the p99 |
| A seal and the next lease | | 35 ms at the median, 160 at the p99, and 204 at most |
| The member is killed, until a new client appends | 10 s | **78 s**. The appends that were under way timed out, which ended the run |

## Separate machines

[runs-on-many-machines.md](runs-on-many-machines.md) has the runs on 8 to 144 storage machines.

## What gives way first

This part is arithmetic from the figures above and the default settings. None of it has been run.

### At 4,000 servers and 3 PB

1. **The hottest file.** A lease has one primary, which sends every byte twice. If 300 files share 2 GB/s by Zipf's law, the first gets
   320 MB/s: more than one hard disk writes, and half of a 10 Gbit/s link. Such a file is [widened](../docs/concepts.md#wide-files), and so gives up order between its writers.
2. **The time to repair.** A rack is 94 TB, which takes 78 minutes at the default budget of 20 GB/s. One server's 2.3 TB come from the
   16 or so that share its copysets, at 100 MB/s each, and so take 25 minutes. `tallyfs repair limit` trades this against appends.
3. **The leader's connections.** One from each server and client, and up to three to each server, come to 19,000. The systemd units
   allow for that, and a shell's limit may not.
4. **A whole outage of the coordinators.** Leases last 10 s, and a restart uses about half of that. Appends stall if the members are
   away for longer, or their disks are slow to read the 1 GB snapshot.

The leader's steady work is small: 4,000 heartbeats, 30 finished chunks and 5 hand-overs a second.

### At ten times the data

| In order | At 470 million chunks | What would fix it |
|---|---|---|
| Scrubbing | Reading 94 PB in two weeks takes 89 GB/s, and the default budget is 20. A rack's repair, on servers ten times as large, takes 13 hours | Larger budgets, which is a setting |
| A restart of all members | About two minutes, going by [300 million](#300-million-chunks). Appends stall for all but 10 s of that | It has yet to be profiled |
| Scans of the table | 6 s each, and the scan then pauses for 24. Repair starts up to 30 s late, and the audits after an election take 8 minutes, or 80 with 40,000 disks | An index from disks to pages |
| With 40,000 servers, heartbeats | 3 cores, all taking one lock, which repair's snapshot of the disks holds for some 40 ms four times a second | A longer interval, and a server registry in shards |
| Memory | 24 GB a member, and two minutes to rebuild one | Nothing |

Chunks of 256 MiB would take three quarters off every line that depends on the number of chunks.
