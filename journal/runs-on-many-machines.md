# The runs on many machines

This is the record of every run. [The performance report](../docs/performance.md#many-machines) has the current figures.

What was measured on up to 214 VMs. [runs-at-scale.md](runs-at-scale.md) has what was measured on one machine.

The first section has the newest figures. [Those of the second](#one-log-for-each-disk-on-56-and-14-vms) are from before [the fixes since `be4587b`](performance-until-0.1.0.md#what-the-fixes-since-be4587b-cost) and weren't taken again. The two after it are from before the store had its log. The rest is from two earlier campaigns, and every byte was read back and compared in every run of both. A run is 6 to 10 seconds unless it says otherwise.

| | Commit | Storage machines | Runs |
|---|---|---|---|
| **The large one** | `08b9969`, before the store had its journal and its present write path | 12, 36 and 108 | One of each |
| **The small one** | `d15fc21` | 8 and 12, which was all that could be had | Three or more, and a range covers them all |

## 50,000 writers at 3 GB/s

**The cluster took 3 GB/s for ten minutes with TLS and retention on, through the loss of a server, a rack and the leader. But its p99 was 6.7 s, where the target is 50 ms, and that run's check failed.**

50,000 writers shared 12,500 clients, because these VMs allow a process only 20,000 open files, and the leader needs one for each client. They ran on 40 VMs, and appended records of 1 to 256 KiB to 300 files of Zipf 1.
Retention dropped chunks after a minute, and 24 more VMs read the chunks meanwhile. Servers had four cores, in racks of twelve, and the five coordinators had eight.
Traffic went through tunnels that use the VMs' cores, and processors differ by up to a factor of two. Each column is one run, of a development build of 0.2.0.

| | Target | On the defaults | With `--delay-floor 60ms` |
|---|---|---|---|
| Servers | | 144 | 132 |
| Time measured at the full rate | 600 s | 600 s | 140 s |
| Other open files | 20,000 | 20,000, taking 1,000 records a second | None |
| Acknowledged | 3,000 MB/s | 2,998 | 2,978 to 3,040 |
| p50 | | 31 ms | 21 to 28 ms |
| p99, and the longest append, before any fault | 50 ms for the p99 | **7.7 s**, 45 s | **1.7 s**, 35 s |
| The longest append around a server's death | 0.5 s | **27 s** | **60 s** |
| Around a rack's loss | 1 s | **29 s**, when it was cut off | **45 s**, when it was killed |
| Around the leader's death | 2 s | **23 s** | Not tried |
| Records acknowledged | | 40,131,937 | 10,831,071 |
| The check | | **Failed** | Clean |

The longest appends were as long with no fault, so these runs don't show what a failover costs. In the first, the leader's link was saturated, and the 20,000 other files had a p99 of 28 s. Their 642,274 records checked clean.

That run's readers fell behind retention, so under a quarter of the busy files' records were judged. The checker also reported 7,092 records as lost, and 690 as taken by a second primary. A reader that falls behind
[gives both reports on a correct cluster](overtaken-followers.md), and that explains each example that was kept. The histories weren't kept, so this run is no evidence of safety.

```
tallyfs-lab load testing/lab/scenarios/large/50000-clients.toml --share $I/40 --out $I.history --start-at $T
tallyfs-lab follow testing/lab/scenarios/large/50000-clients.toml --share $J/24 --out $J.evidence --start-at $T --retain-s 60
tallyfs-lab check *.history --evidence *.evidence --skew-ms 200
```

The other files had the load of `large/20000-files.toml`, lengthened, under another `--root`. Nothing here is modelled. We expect 50,000 separate clients to do worse, but that is an extrapolation.

## One log for each disk, on 56 and 14 VMs

3,000 separate clients on 12 VMs offered 2,000 MB/s for 65 s to one shared set of 300 files of Zipf 1, with a tail on each of the 30 hottest, on 56 storage VMs of four cores and on the defaults.
**All of it was acknowledged, and p99 was 23, 34 and 45 ms. With TLS and a token it was 58 ms, which misses the goal of 50. The start missed its goal in every run.**

These are all the runs of commit `b381ec8`, in order. Each began with a new cluster and all clients at once. Each run's 2,760,302 records and all their replicas were read back, and every history was clean.
A machine counts as starved if over 15% of its CPU was stolen, and none lost more than a quarter. Traffic went through tunnels that use the VMs' cores, and processors differ by up to a factor of two.

| Run | Load | p50, ms | p99 from 5 s on | p99 of tail lag | Longest append in the first 5 s, and later | Failovers in the first 5 s, and later | Leases moved | Starved servers, and client machines | The most stolen from a server, and from a client machine | The servers' own CPU seconds for each GB appended |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | A minute | 6 | **23** | 24 | 1.71, 0.51 s | 0, 0 | 37 | 1, 1 | 18%, 21% | 18.4 |
| 2 | A minute, with TLS and a token | 8 | **58** | 52 | 3.45, 0.32 s | 95, 0 | 175 | 1, 1 | 23%, 25% | 19.0 |
| 3 | A minute | 8 | **34** | 39 | 2.15, 0.56 s | 0, 0 | 234 | 0, 0 | 7%, 9% | 16.5 |
| 4 | A minute | 9 | **45** | 182 | 1.31, 0.49 s | 92, 0 | 336 | 0, 1 | 12%, 16% | 16.2 |

- **The start** should take no append over 1 s, or 2 s with TLS, and cause no failover. It is slower than in [the runs before the log](#placement-by-delay-on-56-vms), where the longest append took 0.7 to 1.2 s, and 1.9 s with TLS.
  In runs 2 and 4, four servers fell silent to their peers, and all the failovers came within 1.2 s of each other. Two of the four were the same machines both times. We haven't found the cause.
- **Run 2 missed its p99 early.** Its p99 was 102 ms from 5 to 20 s, and 31, 38 and 36 ms in the three windows of 15 s that followed.
- **These runs don't show that the log lowered p99.** The earlier runs had other VMs, of which three to ten were starved. The next table compares the two stores on the same machines.

The commands are the same as [below](#placement-by-delay-on-56-vms).

### The log against the store before it, on 14 VMs

3,000 clients on 6 VMs appended to 300 files of Zipf 1 on 14 storage VMs of four cores, at a rate that rose in steps. The log (`dad3f1b`) and the store before it (`4e1534b`) ran in turn. Each p99 is in milliseconds, and covers five seconds.

| Run | Store | p99 at 300 MB/s | 450 | 600 | 750 | 900 | 1,050 | 1,200 | Failovers | The servers' own CPU seconds, for 33 GB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | The log | 16 | 91 | 24 | 38 | 716 | 58 | 368 | 93 | 436 |
| 2 | Before | 63 | 342 | 26 | 40 | 66 | 228 | 3,980 | 326 | 551 |
| 3 | The log | 20 | 24 | 18 | 25 | 45 | 83 | 198 | 5 | 430 |
| 4 | Before | 29 | 16 | 32 | 36 | 209 | 235 | 574 | 113 | 526 |
| 5 | The log | 19 | 18 | 39 | 50 | 47 | 37 | 121 | 0 | 442 |
| 6 | Before | 32 | 16 | 32 | 53 | 177 | 1,295 | 4,073 | 160 | 526 |

No client machine lost over 10% of its CPU in runs 3 to 6. That wasn't recorded in the first two.
Up to 750 MB/s the two stores can't be told apart. At 1,050 and 1,200 MB/s the log had the lower p99 in every pair. It also had fewer failovers in every pair, and used 16 to 21% less CPU.

### Power cuts

On those 14 VMs, at `dad3f1b` and under 250 MB/s, the power was cut to one server, and then three times to all 14 at once, which makes 43 cuts in all. Each cut dropped the writes that hadn't been synced.
**None of the 318,392 acknowledged records was lost.** The longest append took 23 s.

## Placement by delay on 56 VMs

3,000 separate clients on 12 VMs offered 2,000 MB/s to one shared set of 300 files of Zipf 1, with a tail on each of the 30 hottest, on 56 storage VMs of four cores and on the defaults.
**All of it was acknowledged. p99 was within 50 ms in four runs of five, and 54 ms in the fifth. With TLS and a token it was 36 ms.** The start and a reshuffle of popularity still miss their goals.

These are all the runs of commit `108bb70`, in order. Each began with a new cluster and all clients at once. Every record and every replica was read back, and every history was clean.
A machine counts as starved if over 15% of its CPU was stolen. Traffic went through tunnels that use the VMs' cores, and processors differ by up to a factor of two.

| Run | Load | p50, ms | p99 from 5 s on | p99 of tail lag | Longest append in the first 5 s | Failovers in the first 5 s, and later | Leases moved | Starved servers | The most stolen from a client machine |
|---|---|---|---|---|---|---|---|---|---|
| 1 | A minute | 11 | **43** | 57 | 1.10 s | 0, 0 | 716 | 5 | 17% |
| 2 | A minute | 8 | **54** | 185 | 0.96 s | 52, 0 | 544 | 3 | 24% |
| 3 | A minute, with TLS and a token | 8 | **36** | 48 | 1.94 s | 0, 0 | 548 | 3 | 24% |
| 4 | A minute | 9 | **45** | 72 | 0.98 s | 92, 0 | 534 | 8 | 26% |
| 5 | 36 s, with reshuffles at 12, 20 and 28 s | 13 | 70, until the first | Some records never arrived | 1.17 s | 20, 0 | 384 | 10 | 35% |
| 6 | A minute | 9 | **39** | 66 | 0.82 s | 0, 0 | 553 | 6 | 20% |
| 7 | A minute | 8 | **46** | 59 | 1.22 s | 92, 0 | 696 | 5 | 18% |
| 8 | A minute, in which a rack and then the leader die | 9 | 55 | 68 | 0.72 s | 0, 175 | | 7 | 33% |

- **The start** should take no append over 1 s, or 2 s with TLS, and cause no failover. It took over 1 s in three of the seven runs without TLS, and half of all runs had failovers. In runs 2 and 4, whose logs were read, two and five servers
  fell silent to their peers within the first two seconds, while 3,000 clients were connecting. The likely cause, [keepalives that queue on congested links](late-keepalives-and-surges.md), has since been removed.
  Twelve later starts on other VMs, six of them with the old rule, had no failover. Their longest appends took 0.76 to 1.58 s, and under 1 s in three.
- **In the 3 s after each reshuffle**, p99 was 260, 222 and 118 ms, where the goal is 200. A file's rate then leaps to 310 MB/s on one lease, and what that lease has taken must drain through one link.
  One later run gave 2,560, 997 and 636 ms, because the file was first split too narrowly. That is [mended](late-keepalives-and-surges.md#why-a-reshuffle-was-slow), but was measured again only on 28 VMs.
- **Tails** kept up in every run without a reshuffle. In run 5 over 1% of their records had not reached them when they left a file, though no rule was broken. In later runs that happened only to tails that were
  [over a second behind, and still reading](late-keepalives-and-surges.md#tails).
- **In run 8** the eight servers of one rack were frozen at 20 s, killed at 30 s and restarted at 60 s. The leader was killed at 35 s. The longest append took 0.9 s, and p99 was 260 ms in the 5 s after the rack froze, and 61 after the leader died.

```
tallyfs-lab load testing/lab/scenarios/large/orchard-minute.toml --share $I/12 --out $I.history --start-at $T
tallyfs-lab gather $I.history --share $J/68 --out $J.evidence
tallyfs-lab check *.history --evidence *.evidence --skew-ms 200
```

Nine shorter runs came first, on other VMs that were more starved, to [compare variants of the policy](placing-by-delay.md#the-first-versions-options). They had the policy of `26d16b1` with early hand-overs, and a reshuffle at 26 s. Each is one run, and their histories were clean too.

| Variant | p99 from 5 to 26 s, ms | p99 in the 3 s after the reshuffle | Longest append in the first 5 s | Leases moved | Starved servers |
|---|---|---|---|---|---|
| **Placement by estimated capacity, `c92d183`** | **5,170** | 420 | 8.4 s | 84 | 17 |
| All reports but the worst are pooled | 74, 84 | 639, 342 | 1.0, 1.2 s | 482, 506 | 9, 13 |
| The same, and delays under 20 ms count as equal | 94 | 1,150 | 1.1 s | 133 | 17 |
| The median of the reports, which was kept | 54 | 699 | 1.0 s | 301 | 10 |
| The median, and delays under 20 ms count as equal | 57 | 247 | 1.3 s | 84 | 14 |
| The median, and slowness rises more gently | 61 | 195 | 0.8 s | 167 | 15 |
| The median, and slowness falls more slowly | 77 | 305 | 1.1 s | 379 | 10 |
| The median, and leases are split at 0.3 of the mean disk's rate | 79 | 286 | 1.2 s | 395 | 10 |

In six of those runs the tails [fell behind](tails-that-fall-behind.md). A follower has since been made to read from the least busy replica.

## Wide files on 56 VMs

3,000 separate clients offered 2,000 MB/s to one shared set of 300 files, on 56 storage VMs of four cores, on the defaults. **With Zipf popularity all of it is now acknowledged,
where it wasn't at `15503e8`. But p99 was within 50 ms in no run of the four.** With even popularity it was, in the one run. One file took 1,652 MB/s.

At `15503e8`, before wide files, on 56 other VMs of the same kind:

| Popularity | Offered MB/s | Acknowledged, in three runs | p99, ms |
|---|---|---|---|
| Even | flat out | 4,820 to 5,060 | 64 to 75 |
| Even | 2,000 | 1,986 to 2,002 | 63, 93 and 344. Within 50 in 6 runs of 11 in all |
| Zipf 1 | 1,000 | 895 to 995 | 1,967, and twice it never caught up |
| Zipf 1 | 2,000 | 1,712 to 1,744 | It never caught up |
| One file | flat out | 100 to 200 | |

With wide files, every run, in the order in which they were made. Each began with a new cluster, and with all 3,000 clients at once, from 12 more VMs. It lasted 45 s, and the first 5 are counted apart.
The 30 most popular files each had a tail, which with Zipf is 1,300 MB/s of reading. The hottest file has 310 MB/s.

| Run | Commit | Load | Acknowledged MB/s | p50, ms | p99 | p99 of each 10 s | Longest append in the first 5 s | p99 of tail lag: hottest file, others |
|---|---|---|---|---|---|---|---|---|
| 1 | `0114151` | Zipf 1 | 2,007 | 12 | **80** | 375, 60, 44, 48 | 4.8 s | 302, 109 ms |
| 2 | `0114151` | One file: 1,000 MB/s for 20 s, then 1,650 for 20 | 1,002, then 1,652 | 7 | **23, then 43** | | 2.8 s, and 0.5 s at the step | No tail |
| 3 | `0114151` | Even | 2,003 | 9 | **37** | 32, 37, 37, 41 | 2.8 s | 25, 33 ms |
| 4 | `0114151`, altered | Zipf 1. A control, with every capacity fixed at 250 MB/s | 2,011 | 13 | 222 | 3,801, 73, 129, 81 | 8.9 s | 94, 474 ms |
| 5 | `0114151` | Zipf 1, with TLS and a token | 2,046 | 17 | **9,415** | 10,935, 4,052, 151, 293 | 16.8 s | 12, 6 s |
| 6 | `2fcb3df` | Zipf 1 | 2,030 | 15 | **4,535** | 7,209, 1,827, 298, 93 | 13.5 s | 0.7, 6 s |
| 7 | `1bedf32` | Zipf 1 | 2,003 | 12 | **89** | 45, 108, 197, 63 | 2.8 s | 89, 123 ms |

More than was offered is acknowledged where a backlog from the first 5 s drains. In runs 5 and 6 the client machines were themselves a limit, for 14% and 11% of the time.

| Run | Widest file at 5 s, 20 s and the end | Wide files | Splits, moves | Failovers, and those in the first 5 s | Estimated capacities, MB/s | Loads, MB/s | Storage VMs with over 15% of their CPU stolen | The history |
|---|---|---|---|---|---|---|---|---|
| 1 | 12, 18, 18 | 9 | 16, 61 | 42, 30 | 179, 407, 658 | 34, 109, 179 | 4 | Clean |
| 2 | 51, 64, 64 | 1 | 25, 9 | 3, 3 | 258, 308, 423 | 46, 81, 110 | 3 | Clean |
| 3 | 1, 1, 1 | 0 | 0, 6 | 40, 40 | 219, 476, 551 | 43, 105, 149 | 3 | Clean |
| 4 | 17, 21, 30 | 9 | 25, 11 | 21, 7 | 250 | 72, 111, 132, at the end | 8 | Clean |
| 5 | 12, 35, 64 | 8 | 31, 43 | 137, 112 | 311, 488, 603 | 77, 116, 153 | 6 | Not checked: our script stopped the cluster during the read-back |
| 6 | 13, 41, 63 | 8 | 54, 23 | 63, 13 | 329, 507, 681 | 59, 113, 146 | 7 | Clean |
| 7 | 9, 9, 26 | 12 | 26, 16 | 23, 11 | 259, 497, 662 | 54, 111, 155 | 6 | Clean |

Capacities and loads are the coordinator's own, from `server list --json`: the lowest, the median and the highest machine, each averaged from 15 s on. The stolen time doubled after run 3, and processors differ by up to
a factor of two, so **these single runs can't rank the commits**, or say what TLS costs. All traffic went through tunnels that use the VMs' cores. The storage VMs were about 60% busy, and 40% in run 2.

    tallyfs-lab load testing/lab/scenarios/large/orchard-zipf.toml --share $I/30 --out $I.history --start-at $T    # or orchard-even, one-file
    tallyfs-lab gather $I.history --share $J/68 --out $J.evidence                                                  # on storage and client machines
    tallyfs-lab check *.history --evidence *.evidence --skew-ms 200

Reading back 90 GB and its three replicas took under 45 s from the end of the load, and judging its 1.9 million records 3 s. On one machine that had taken ten minutes.

### What the runs showed

- **The estimated capacity is about twice the true one.** A machine carries about 250 MB/s of replicas, and its processors and link are the limit. The estimate does fall with a machine's stolen time
  (a correlation of −0.2 to −0.75), so the worst machines get less. Fixing it at the true figure evened the loads, and didn't help the p99.
  Servers have since begun to [limit it by their CPU time](disk-capacity.md#the-processors), which has not been run here.
- **A file can be widened too late.** In run 6 the second file, of 160 MB/s, stayed on one lease for 11 s. Against the estimate it was hardly busy enough to split. It failed over six times meanwhile, each time to one successor,
  and a new lease's backlog is timed afresh.
- **A file can be widened far too much.** In run 7 the hottest went from 9 leases to 26 after 30 s of steady load, and in run 6 a file of 32 MB/s was split in 16. By their estimates those leases were nowhere near busy. So we infer that
  one slow machine's backlog was taken for the most that any lease of that file can do. Such a lease [is now moved first](widening.md#a-backlog-on-disks-that-have-room), which has not been run here.
- **The start costs 2.8 s or more, with or without wide files**, and brings failovers with no machine down. In runs 1, 3 and 6 most were because "a client couldn't reach the primary".
- **Every run had three to eight starved machines**, and they kept leases. [How long they stay so](slow-spells.md) is measured separately.

Four short runs on 9 storage VMs came first, at `1c4ce44`, with at most 600 clients:

| Load | Acknowledged MB/s | p99, ms | Median estimated capacity, MB/s | The history |
|---|---|---|---|---|
| 300 files, flat out | 735, or 245 of replicas on each | 90 | 620 to 1,000 | Clean |
| One lease, flat out | 196 | 106 | 630 to 820 | Clean |
| One file, 300 MB/s | 302 | 24 | About 300 | Every record was read back, but no replica of one chunk could be fetched. A lease failed over during `gather`, which didn't yet list its chunks again |
| One file, 200 and then 330 MB/s, with TLS | Not kept | | 240 to 360 | Not checked: `gather` didn't yet work with TLS |

## The machines of the earlier campaigns

Storage and client machines had 4 cores, and the three coordinators 2. Traffic between them went through tunnels that use those
cores, their hosts had other tenants, and their processors differ by up to a factor of two.

| Without Tallyfs | |
|---|---|
| One TCP connection (`iperf3`) | 218 MiB/s |
| Four connections | 414 MiB/s one way; 215 and 132 both ways at once |
| Writing 1 MiB and syncing (`dd oflag=dsync`), three machines | 130, 160 and 211 MB/s |
| Writing 46 KB and syncing, on 21 idle machines | p50 0.8 to 5.9 ms; p99 1.3 to 24 ms |

## Throughput grows with the machines

Every storage machine also ran 250 writers of its own, on 10 files, in a closed loop with records of 1 to 256 KiB. So each size
has the same load for each machine, and no client machine is the limit.

    tallyfs bench --writers 250 --clients 4 --files 10 --zipf 0 --warmup 3 --seconds 8 --under /b$N     # on each

| Campaign | Storage machines | MB/s | For each machine | p99, of a typical and the worst machine |
|---|---|---|---|---|
| Large | 12 | 937 | 78 | 462 and 723 ms |
| Large | 36 | 3,027 | 84 | 401 and 518 ms |
| Large | 108 | 8,882 | 82 | 390 and 587 ms |
| Small | 8 | 941 to 1,016 | 118 to 127 | 216 to 256, and 289 ms |
| Small | 12 | 1,252 to 1,356 | 104 to 113 | 224 to 288, and 339 ms |

The campaigns had different machines, and the second's disks were faster, at 224 to 312 MB/s. So the difference between them is no measure of the code.

![Throughput against the number of machines, in the large campaign](many-machines.svg)

A closed loop queues, so those latencies say only that the machines were saturated. At 82 MB/s a machine syncs 246 MB/s, and
receives and sends as much, which is about what both its disk and its link do on their own.

## 3,000 producers

In the large campaign, ten client machines each had 300 writers on 30 files. The p99 is the range over the ten.

| Servers | Load | MB/s | p50 | p99 |
|---|---|---|---|---|
| 12 | closed loop | 1,184 | 108 to 118 ms | 238 to 255 ms |
| 108 | closed loop | **5,900** | 19 to 29 ms | 56 to 69 ms |
| 108 | 1,400 MB/s offered | 1,394 | 8 to 12 ms | 44 to 100 ms |
| 108 | 2,000 MB/s offered | **1,999** | 11 to 17 ms | 59 to 112 ms |
| 108 | 2,500 MB/s offered | 2,497 | 11 to 24 ms | 56 to 140 ms |
| 1,080, ten to a machine | closed loop | 5,302 | 20 to 30 ms | 56 to 86 ms |

2 GB/s is well within reach, but **not with p99 within 50 ms on these machines**. The p99 hardly depends on the load, so it isn't queueing.

The small campaign ran 1,008 servers, 84 to a machine. One client machine's 300 writers got 577 MB/s from them, with a p99 of 66 ms, in one run.

## The slowest machine makes the tail

The small campaign gave each machine the load that it has when 108 share 2 GB/s: 150 MB/s on 8, and 220 on 12. Beside it, every storage machine timed a plain
write and sync of 46 KB, and a plain TCP exchange of as much.

| The data is | Runs | p50 | p99 | The slowest machine's plain sync, p99 |
|---|---|---|---|---|
| On the disks of 8 | 6 | 6 to 20 ms | 23 to 73 ms | 11 to 34 ms |
| On the disks of 12 | 3 | 7 to 13 ms | 40 to 90 ms | 14 to 55 ms |
| In the memory of 8 | 3 | 5 ms | 14 to 23 ms | 1 ms |

![The p99 of appends rises with that of the slowest machine's syncs](many-machines-tail.svg)

An append waits for all three replicas, so one machine in twelve touches a quarter of them. In seven runs of the nine, the slowest machine was the one whose host
took the most CPU time away, 19 to 52% of it. Which machine that was changed from run to run. The rest is the network, where the plain exchange had a p99 of 8 to 17 ms, and an append makes two.

In these runs a lease moved off a replica that held the others up for 700 ms, and one that added 50 ms stayed. Leases have since been [placed by delay](placing-by-delay.md). [The journal](tail-on-separate-machines.md) has more.

## Losing a rack, and then the leader

In the large campaign: 1,400 MB/s on 108 machines in six racks, with a grace period of 10 s, in six windows of 8 s. The servers of one rack were killed.

| Window | p99 | Longest append |
|---|---|---|
| Before | 44 to 60 ms | 308 ms |
| 18 servers are killed, which ends 174 leases | 123 to 193 ms | 506 ms |
| Repair | 54 to 93 ms | 322 ms |
| Repair | 53 to 134 ms | 301 ms |
| The leader is killed | 39 to 75 ms | 303 ms |
| After | 31 to 62 ms | 300 ms |

Every chunk was back at three copies within 26 s of the kill. All 1,633,778 acknowledged records read back once, in their writers'
order and at their offsets. That was `bench`'s check, with no readers during the load.

The small campaign had the lab's checker judge the same faults, with tailing, scanning and spot readers, and every replica fetched afterwards. One client machine offered
140 MB/s from 300 producers for 40 s. One rack of four was killed at 8 s, and the leader at 26 s.

    tallyfs-lab load testing/lab/scenarios/large/rack-then-leader.toml --root /r1 --out history --start-at $T
    tallyfs-lab check history

| Storage machines, one run each | p99 before | Longest append as the rack dies | p99 after it | Longest as the leader dies | p99 after that | Violations in 119,193 records |
|---|---|---|---|---|---|---|
| 8 | 22 ms | 91 ms | 27 ms | 115 ms | 38 ms | None |
| 12 | 33 ms | 126 ms | 31 ms | 42 ms | 55 ms | None |
| 8 in six racks, at `09ad427` | 39 ms | 98 ms | 28 ms | 83 ms | 263 ms, when a machine turned slow and lost its leases | None |

In the first two, the rack held only open chunks, which were back at three copies within 3 s. So these say little about a long repair, which [repair.md](../docs/guide/repair.md) measures.

![A rack dies at 8 s and the leader at 26 s, on 12 machines](many-machines-faults.svg)

## One file

500 writers on one client machine reached 128 MB/s, which is about one disk's speed. With the data in memory it was 171 to 181 MB/s
in three runs: the primary sends that twice, so about 80% of what four plain connections carry.
[A chain](fan-out-or-chain.md) did worse. In the small campaign, runs of 3 s gave 148 to 169 MB/s on disks, and 112 to 241 in memory.

## Judging 93 million records

`check` took 265 bytes a record at its peak, in one run of 4 million, so the run of 50,000 clients needs about 25 GB. It took 23 s for 8.7 million on a VM, which makes about five minutes. Neither has been tried at that size.
