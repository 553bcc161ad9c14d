# Performance before 0.4.0

These figures are of several builds, from 0.1.0 until shortly before 0.4.0. [The current report](../docs/performance.md) replaces them.
`testing/peers/compare`, which made the first section, was last in commit `ebff6e3a`.

Unless a section says otherwise, six storage servers, their coordinators and the load shared an idle VM with 32 AMD EPYC cores and **one virtio disk, which held all three replicas**.
MB is 10^6 bytes of payload, counted once. [The reference](../docs/reference/commands.md#benchmarks) defines the figures.

## A sustained load

**With chunks of 4 MiB, Tallyfs sustained 90 MB/s within a p99 of 50 ms. Release 0.1.0 and BookKeeper sustained 65.**
3,000 writers appended incompressible records of 1 to 256 KiB to 300 files of uneven popularity. Followers checked every record, and retention dropped chunks after 6 s.

    python3 testing/peers/compare figures.csv

That command alternated commit `e83b10e8` with 0.1.0 (`444491b`), our untuned baseline (`86d79ff`), [BookKeeper 4.18 and Kafka 4.4](../testing/peers/README.md), in three rounds. [one-sitting.csv](one-sitting.csv) has every figure.

![The p99 of appends against load, for six systems](one-sitting.svg)

These are the p99s of every whole minute, in ms. A round's rates [depend on the round before](one-sitting.md), so not all ran three times.

| MB/s | This build | 0.1.0 | BookKeeper |
|---|---|---|---|
| 65 | | 17, 16 | 18 |
| 90 | 25, 48 | **55** | **99, 145** |
| 120 | **94, 70, 78** | | **4,297, 8,495** |
| 160 | **729** | | |

The others had only steps of 6 s, which flatter a system. In all three rounds the baseline held 160 MB/s, without followers or retention. Kafka held 30 when syncing each write, and 200 with no sync (twice, 310).

- The *roofline*, a third of what fio wrote durably for 20 s, was 330–360 MB/s. We reach 27% of it and 1.4 times BookKeeper's rate, which **misses** the targets of 80% and three times. [The disk has slow spells](what-limits-the-sustained-rate.md) at under half its mean rate.
- **With the default chunks of 64 MiB, no rate has held for a minute.** The lowest tried was 120 MB/s, on another VM, with a p99 of 1.7 s.
- At 90 MB/s each byte cost 3.59 bytes written, against 4.6 for 0.1.0 and 6.6 for BookKeeper. A server took up to 395 MiB. The servers' 32–34 CPU seconds for each GB **miss** the target of 3.5.
- The median there was 5.3 ms, against 3.7 for 0.1.0, because syncs are now spaced out.

### On tmpfs

**With the cluster on twelve cores, Tallyfs held 1,000 MB/s for a minute in three runs of three, and 1,150 in one. Release 0.3.0 held 700 in two.**
The log was still growing during the minute at 1,000, so neither build has a rate that was both prompt and [steady](../docs/reference/commands.md#benchmarks) in all three runs.

    TALLYFS=NEW TALLYFS_SERVERS=BUILD scripts/bench engine --warmup 8 --slo-ms 100000 --rate 400:6,1000:60,1150:60

That is the load above, on the other twenty cores, with the data on tmpfs. `NEW` is the binary of commit `183f7d2a`. `BUILD` was that and 0.3.0's by turns, and 0.3.0's rates were `400:6,700:60,850:60`.
Each cell lists the runs in order, and every record was verified. [The VM's host was busy](the-engine-benchmark.md#the-runs) during 0.3.0's third run, and during our second and third.

| Servers | Offered MB/s | Acknowledged | p50, ms | p99, ms | Steady | Servers' CPU, s/GB | A server's peak, MiB | Followers' longest lag, ms |
|---|---|---|---|---|---|---|---|---|
| `183f7d2a` | 1,000 | 1,000, 1,000, 1,001 | 8.7, 11, 11 | 19, 36, 35 | **No, no, no** | 8.0, 8.5, 8.7 | 310, 307, 284 | 54, 60, 75 |
| | 1,150 | 1,149, 1,149, 1,149 | 9.1, 13, 13 | 22, **149, 54** | Yes, yes, yes | 7.7, 7.9, 8.0 | 318, 333, 310 | 55, 536, 106 |
| 0.3.0 | 700 | 701, 701, 684 | 8.7, 7.5, 42 | 28, 28, **2,759** | Yes, yes, **no** | 13.9, 13.5, 14.2 | 392, 380, 416 | 44, 192, 3,194 |
| | 850 | 849, 849, 673 | 14, 12, 1,763 | **120, 91, 17,678** | Yes, yes, yes | 12.6, 12.4, 14.8 | 407, 401, 430 | 426, 314, 4,983 |

The peers ran on another such VM, in three rounds of 10 s steps, which flatter a system. Every record was verified.

    testing/peers/run PEER --retain 6 --chunk-mib 4 --cluster-cores 12    # with its data on tmpfs

| Peer | p99s in ms, at each rate in MB/s |
|---|---|
| BookKeeper | 550: 8.8, 7.3, 7.7. 700: **121**, 17, 17. 900: it fell behind in all three (**1,530 to 4,037**) |
| Kafka, with no sync and segments of 64 MiB | 200: **125, 93, 107**. 400: **224, 157, 186**. 600: **1,053, 125, 328**. 800: **83, 167**. 1,000: it fell behind |

BookKeeper's p50 was 1 to 5 ms, which is better than ours, and its servers took 15 s/GB at 700 MB/s.
Kafka filled its twelve cores at every rate, and never held 50 ms. Its settings were tuned for 32 cores and for syncing, so **that isn't yet a fair figure**.

| Target | Result |
|---|---|
| 2.5 times 0.3.0's rate | **Missed.** The best runs give 1.6 times. No rate above 1,150 was tried for a minute, and [1,300 missed in short steps](engine.md) |
| 3 times BookKeeper's | **Missed.** 1,000 against 550 is 1.8 times, and the best runs give 1.6 |
| Twice that of Kafka with no sync | **Not shown**, until Kafka is tuned for these cores |
| Chunkservers' CPU at 400 MB/s within 1.6 times [a bare skeleton's](engine.md) | **Missed**, at about three times. All the servers took 9.6 to 11.5 s/GB, against 17.7 to 18.4 for 0.3.0, and the median was 6.1 to 6.8 ms, against 4.6 to 6.2 |
| Twice 0.3.0's rate of lone 1 KiB records | **Missed.** [Short runs](lone-records.md#on-a-quiet-machine) made 262,000 to 294,000 a second, against 259,000 to 275,000 |
| At most 512 MiB for a server | Met |
| 90% of the paced roofline on a real disk, 75% of this rate with TLS, and a sustained rate for text | **Not shown** in runs of a minute. [In bursts](tls-records.md#what-it-gains), TLS kept 79 to 85% of the rate |

## Bursts, text and Kafka's clients

These are from the sitting on the virtio disk. Each figure is one run, and a burst lasts 2 or 3 s.

| | One 4 KiB append, p50 in ms | Lone 1 KiB records, thousands a second | Longest append when a primary is killed, ms |
|---|---|---|---|
| This build | 0.78, 0.65, 0.76 | 207, 221, 223 | 67, 67, 66 |
| 0.1.0 | 0.80, 0.74, 0.79 | 217, 227, 212 | 87, 101, 69 |
| Baseline | 1.04, 0.89, 0.87 | 23, 21, 21 | 18, 18, 20 |
| BookKeeper | 1.01 | 150 | 217 |
| Kafka, syncing | 6.7 | 7 | 8,864 |
| Kafka, no sync | 2.3 | 54 | 9,347 |

Small records **miss** their target of 1.75 times 0.1.0's rate. Writers that don't wait appended 17.6, 16.0 and 15.1 million lines of 100 bytes a second.

With the sustained workload cut from a made-up web log, Tallyfs took 1,100 MB/s for 6 s with a p99 of 17 ms. A minute at that rate had a p99 of 6.3 s, so **its sustained rate on text is unknown**.
Kafka, with zstd and no sync, held 310 MB/s for a minute (16 ms), and just missed in a short step at 470.

Kafka's own tools, with batches of 256 KiB, produced 244 MB/s through one Tallyfs gateway, and consumed 863. **Kafka itself was faster:** 304 and 944 when syncing, and 1,106 and 1,209 with no sync. The tools only count records, where every other run compared their bytes.

## Clients and features

The figures from here on are of earlier builds, and [the journal](performance-during-0.2.0.md) has their runs.

- One client appended [a log's lines](one-clients-lines.md) to three servers at 436–465 MB/s with 0.4.0's `tallyfs append`, on tmpfs and a made-up log. Earlier builds made 76–108 over HTTP, 71–83 with Python's `append` and 173–210 with its `extend`. HTTP and `append` in Python **miss** the target of three times 0.1.0's rate.
- 3,000 separate clients sent 144,000–175,000 lone 1 KiB records a second (`scripts/bench small --clients 3000`), which **misses** 1.4 times 0.1.0's rate. [12,000 with TLS](crowds-of-clients.md) sent 75,000, which **misses** 150,000.
- Spark, with sixteen cores, read 2,480 MB/s, and 3,440 from local Parquet (`cargo xtask bench spark`). In the worst of nine pairs it had 54% of Parquet's speed.
- Under another tenant's floods, an append to a new file had a p99 of 25–40 ms (`tallyfs-lab tenants`).
- On twelve servers, coded files took 1.5 times their size, and read at 5,400–6,000 MB/s from the page cache (`scripts/bench_coding.py`). With three servers down they read at a quarter of a replicated file's speed, which **misses** 40%. Coding beside 300 MB/s of appends raised their p99 to 0.9–10.6 s, which **misses** 50 ms. Both figures predate a faster decoder, and coding giving way to appends.

## Spinning disks

These are modelled disks of 150 MB/s that take 8 ms for a seek or a sync, under appends to 300 files. `cargo test --test slow_spinning -- --nocapture` runs one in simulated time.

| The log is | MB/s | p99, ms | Target |
|---|---|---|---|
| On flash, with `--log-dir` | 90 | 8 | 50 ms |
| On the same disk, with retention of 40 s | 30 | 39, and at most 42 on three disks | 50 ms |
| The same | 50 | 45, and at most 48 on three disks | 50 ms |
| The same, where the files are drained | 12 | 97 | 50 ms, **missed** |
| Growing, once its drain can't be put off | 30 | 181 | 150 ms, **missed** |
| Full | 36 | 1,680 | 45 MB/s, **missed** |

A cold scan of the busiest file gets 97% of the disk once that is drained, and 6% while the drain is put off. A file that has three quarters of the appends is never drained, and gets 76%.

[The lab's](../testing/lab/README.md#the-slow-disk) `disk/sustained-spinning-many-files`, which replaces its files every 5 s on three real servers, made 15 MB/s, with a p99 of 5 s.
On real flash, one cold reader made 841 MB/s (`disk/cold-file-fast-undrained`). Each ran once.

## Scale

`tallyfs-lab scale table` gives real coordinators [synthetic chunks on 4,000 fake servers](../testing/lab/README.md#synthetic-chunks). The first column covers [up to six runs](runs-at-scale.md) from before 0.1.0, with five coordinators.
The second is one run on eight cores, with `--chunks 300000000 --disks 12 --leases 20000 --coordinators 1`.

| | 47 million chunks | 300 million | Target |
|---|---|---|---|
| Memory for each chunk, bytes | 46–62 | 55 | 64 |
| Leader killed, until the next lease, s | 0.8–1.05 | | 1.5 |
| All killed, until a new client appends, s | 3.6–6.0 | **78** | 10 |
| A lease's p99 during a rack's repair, ms | 10–15 | | 20 |
| Look-ups a second | 52,700–55,000 | | 50,000 |

Leases last 10 s, so appends stall if most of the coordinators are stopped for longer. At the default budget, repairing a rack of 94 TB would take 78 minutes.

In one run of `large/1000-servers`, with 1,000 real servers on the one VM, a rack of 40 was killed under 3,000 writers. The p99 was 24 ms, and the longest append 133 ms.

## Many machines

These [runs](runs-on-many-machines.md) used `tallyfs-lab load` and `check` with scenarios in `testing/lab/scenarios/large/`. Each server was a VM of four cores, which also ran its network's tunnel.

On 56 servers, 3,000 clients appended **2,000 MB/s for a minute with a p99 of 23, 34 and 45 ms** (`orchard-minute`, before 0.1.0). Every record checked clean.
With TLS the p99 was 58 ms, which **misses** 50. While the clients were all starting, appends took up to 2.2 s, which **misses** 1 s.

On 144 servers, 50,000 writers on 12,500 clients appended 2,993 MB/s for three minutes with TLS and retention, and every record checked clean (`50000-clients-short`, one run).
But [the p99 was 2.4 s, and faults stalled appends for up to 93 s](where-the-time-went-before-guides.md). That size hasn't been run since clients stopped calling the leader.

On 24 servers, [50,000 separate secured clients](the-control-plane-on-vms.md) sent 65,000 records of 1 KiB a second with a p50 of 18 ms and **a p99 of 92, which misses 50**, on VMs where a plain exchange had a p99 of 25 to 50 ms.
The longest append took **1.1 s at a server's death, 1.3 at a rack's** and 0.5 at the leader's, where the targets are 0.5, 1 and 2 s.
With 20,000 quiet files and 10,000 consumers as well, on a later build and quieter hosts, **the p99 was 68 ms**, and those stalls were **0.9, 8.4** and 1.5 s. Each is one run, with every record clean.
On the busiest hosts that we met, the rack's death set off a storm of connections, and that run has no verdict.

[Six servers with a disk each](a-server-with-its-own-disk.md) held 120 MB/s for 15 s with a p99 of 23 ms, and missed at 200. Their tunnels were the limit.

With 20,000 open files and 4,000 followers, [a rack's death](pacing-failovers.md) ended 13,600 leases (`20000-files-rack`, on one machine with 32 cores and tmpfs). In three runs the longest append took 234, 260 and 293 ms, and followers lagged by up to 360 ms at the p99.
Appends' p99 was 180 to 190 ms until 5 s after the death, and 34 to 40 ms in the next 5 s.

## Compared with 0.2.0

[The full list of changes](changes-in-full.md) has what 0.3.0 adds to each operation. [The journal](the-cost-of-the-fixes-since-0.2.0.md) compares 0.2.0 with commit `f8779cfb`, on 3,000 writers.
