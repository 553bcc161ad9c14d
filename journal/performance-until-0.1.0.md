# Performance until 0.1.0

This was the performance report of 0.1.0, so "the present code" is that release's. [The current report](../docs/performance.md) replaces it.

[The first section](#what-the-fixes-since-be4587b-cost) measures the present code, on one machine, and with every acknowledgement after a sync on three replicas. The rest of this page is of older code, and wasn't repeated.

- [The second section](#one-log-for-each-disk) is from when each disk got a single log, before the latest fixes. That carried 1.7 times the load of the write path before it within a p99 of 50 ms, for 0.41 of the servers' CPU.
  **It met its targets for large records flat out, and missed the others**: narrowly for the load within 50 ms and for CPU, and widely for small records. A lone append became 20% slower.
- The later sections, with every run of BookKeeper and Kafka, are of the write path before that log.

[runs-on-many-machines.md](runs-on-many-machines.md) has throughput on a real cluster, also from before the latest fixes. The workloads, such as `orchard`, `small` and `lone`, are described by `scripts/bench --help`.

## What the fixes since `be4587b` cost

Commit `89334f3`, which has all but the last few of [the fixes](README.md#bugs), ran in turn with `be4587b`, three times each and the older first, on an otherwise idle VM with 32 AMD EPYC
cores and one disk. Each figure is the median, with the worst run in brackets. The runs of `orchard` are bursts of two seconds.

| | `be4587b` | `89334f3` | `scripts/bench` with |
|---|---|---|---|
| Flat out, MB/s | 995 (765) | 780 (770) | `orchard --warmup 1 --seconds 2` |
| p99 flat out, ms | 676 (1,191) | 864 (888) | The same |
| p99 at 400 MB/s, ms | 10 (11) | 15 (15) | The same, and `--rate 400` |
| p99 at 550 MB/s, ms | 17 (23) | 27 (33) | The same, and `--rate 550` |
| p99 at 700 MB/s, ms | 31 (52) | 303 (458) | The same, and `--rate 700` |
| The highest of those rates with a p99 within 50 ms, MB/s | 700 (550) | 550 (550) | |
| Records of 1 KiB a second | 301,000 (260,000) | 211,000 (183,000) | `small --warmup 2 --seconds 3` |
| One 4 KiB append, p50, ms | 0.75 (0.87) | 0.85 (0.96) | `lone --warmup 2 --seconds 4` |
| The longest append when the primary is killed, ms | 43 (50) | 44 (88) | `kill --warmup 2 --seconds 6` |
| The longest append when the primary is paused, ms | 216 (218) | 212 (216) | `pause --warmup 2 --seconds 7` |

The main job's rate within 50 ms fell by a fifth, small records are 30% slower, and a lone append takes 13% longer. The median stall at a failover is as it was.
The machine slowed from round to round, so that the older build ranged from 765 to 1,379 MB/s flat out, and a difference of a tenth in a rate is within the noise.

In an earlier comparison, `9fb4f4f` kept 700 MB/s within 50 ms, and was 10% slower than `be4587b` for small records and 6% for a lone append. The likely cause of the rest is that a commit group of over 20 KiB now takes
[two syncs](bugs/L33-two-damages-in-the-last-group.md), so that zeros never pass for a torn write. That fix wasn't timed alone. `b8cff18`, which has it, kept 550 MB/s, and was 24% slower for small records and 17% for a lone append.
Since then each acknowledgement has gained [a keyed hash](bugs/L29-a-seal-from-one-old-image.md#cost), and each request [an allocation](bugs/H98-requests-larger-than-their-charge.md). Neither was timed alone.

Other costs don't show in these runs. Each commit group has [4,096 bytes of parity](bugs/L26-zeros-in-the-last-group.md), so a lone small append writes 8 KiB where it wrote 4. Creating a file takes
[one more sync](bugs/L27-last-second-of-a-newer-directory.md). Each replica takes [one more inode](bugs/L40-a-last-chunk-cut-between-frames.md). A gateway's numbered batch takes
[two entries in the coordinators' log](bugs/W33-a-retry-at-another-gateway.md) for each MiB, and a cluster takes [830 such batches a second](bugs/W40-a-batch-forgotten-early.md) in the long run.

## One log for each disk

Commit `f15e70d` ("new") ran against `15503e8` ("old"), which has the older write path, on an otherwise idle VM with 32 AMD EPYC cores and one virtio disk with ext4. Six chunkservers, the coordinators
and the load shared it. This command ran five times, with `ulimit -n` at its hard limit, and each time is one round:

    cargo xtask bench pairs OLD/target/release/tallyfs target/release/tallyfs

The two builds alternate, but a single round always starts with the old one, so **the old build ran first in every pair**. `--rounds 5` would have swapped the order. Every run read every byte back, and none failed.
Each ratio is taken within a round, so the median ratio is not the ratio of the medians.

| | Old, median | New, median | Median ratio | Worst ratio | Target | |
|---|---|---|---|---|---|---|
| ladder: most MB/s with p99 within 50 ms | 336 | 569 | 1.71 × | 1.69 × | 1.75 × | **Missed**, narrowly |
| The same, against BookKeeper's 150 to 250 | | 569 | 2.3 to 3.8 × | | 2.5 × | **Not shown** |
| orchard, MB/s | 508 | 767 | 1.64 × | 1.27 × | 1.4 × | Met |
| The same, against the disk's ceiling of 982 | | 767 | 85% | 69% | 70% | Met |
| small, records/s | 213,000 | 284,000 | 1.31 × | 1.23 × | 1.8 × | **Missed** |
| small from 3,000 separate clients | 191,000 | 211,000 | 1.07 × | 1.03 × | 1.2 × | **Missed** |
| orchard, the servers' CPU in s/GB | 14.5 | 5.93 | 0.41 × | 0.69 × | 0.4 × | **Missed**, narrowly |
| hot, MB/s | 653 | 686 | 1.03 × | 0.97 × | No worse | Met |
| lone, p50 in ms | 0.62 | 0.74 | 1.20 × | 1.28 × | No worse | **Missed** |

These are all the rounds, as old → new. The ceiling is a third of what fio wrote with direct writes, just after the new build's orchard.

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| ladder, MB/s | 418 → 714 | 330 → 559 | 357 → 614 | 314 → 551 | 336 → 569 |
| Its p99 at that rate, ms | 45.8 → 27.0 | 31.8 → 34.8 | 36.5 → 49.5 | 31.3 → 35.1 | 20.1 → 27.2 |
| The lowest rate that failed, MB/s | 444 → 774 | 355 → 610 | 381 → 653 | 337 → 588 | 364 → 605 |
| orchard, MB/s | 522 → 1,189 | 508 → 1,016 | 476 → 767 | 449 → 735 | 560 → 711 |
| The ceiling, MB/s | 982 | 1,200 | 854 | 1,063 | 928 |
| orchard, CPU in s/GB | 22.5 → 5.11 | 14.5 → 5.64 | 13.3 → 6.06 | 14.7 → 6.04 | 8.58 → 5.93 |
| small, thousands of records/s | 239 → 294 | 213 → 297 | 213 → 284 | 215 → 281 | 207 → 264 |
| small from 3,000 clients | 191 → 211 | 187 → 196 | 213 → 218 | 182 → 216 | 193 → 206 |
| hot, MB/s | 649 → 849 | 682 → 720 | 644 → 625 | 664 → 686 | 653 → 662 |
| lone, p50 in ms | 0.64 → 0.77 | 0.63 → 0.74 | 0.62 → 0.69 | 0.60 → 0.73 | 0.61 → 0.78 |

- **BookKeeper was not run, so that ratio is not from alternating runs.** Its ladder reached 150 to 250 MB/s in [earlier sittings](#the-targets) on such machines, with longer windows and coarser steps.
- The windows are two or three seconds, and the disk rests between runs, so these are bursts and not sustained rates. In the first round the new build's orchard reached the run's limit on bytes written, and ended after 2.3 s.
- **The new build's orchard fell in every round**, from 1,189 to 711 MB/s, while the old build's and the ceiling showed no such trend. We haven't traced why. In the first round it exceeded the ceiling, so the ceiling is only a rough measure of this disk.
- The ladder bisects in four runs, and its last step is 6 to 9% of the rate. That is more than the 2% by which it misses its target.
- lone was slower in all five rounds. It had already [slowed by about as much](#with-wide-files) between `15503e8` and wide files, before the log, and these runs don't separate the two changes.

## The machine, and the method

From here on, "Tallyfs" is the older write path. It took 1.0 to 1.3 times what BookKeeper did, for more CPU, and missed every target for its top rate of appends on a real disk, and those for
a failover at 70% of the disk's ceiling.

An otherwise idle VM: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one virtio disk with ext4. Six storage servers, the metadata
servers and the load share it, so there is no network delay and all three replicas are on one disk. The host has other tenants: in each round the
VM's cores waited 117 to 170 s in all for the host's, beside some 5,600 s of work. Compare only runs that alternate.

Everything below is from one sitting of three rounds, unless it says otherwise. A round ran the baseline (commit `86d79ff3ef15`), BookKeeper 4.18, Kafka 4.4 and then
commit `78068c55511e`, each with its workloads in the same order. Later commits change how a lease leaves an overworked disk, how a reader looks back, and one error. They were [measured again](#again-on-the-last-code) against the baseline alone.
Every run began a second after the last one's files were deleted and that was synced; the committed `kill`, `pause` and `flood` scenarios waited 20 s. Figures are medians, with the worst run in brackets.
Every run of a workload read every byte back, and none found an error. MB is 10^6 bytes of payload, counted once.

### The disk is throttled

It takes about 14 GB at up to 3,200 MB/s, and then **falls to about 450 MB/s**, which is 150 MB/s of appends. Deleting the files brings the burst back within seconds. fio alone showed this on another VM of the kind,
in four runs of five; the other, the VM's first, held a steady 1,450 MB/s for 24 GB. We had guessed that only blocks never written before were slow, so all the free space was written once before the sitting.
**That didn't remove the throttle**: fio's ceiling over 24 GB was 278 MB/s before such a fill, and 284 to 288 after.

orchard writes 12 to 15 GB, and the ladder gets there on its step of 350 MB/s. So both are partly figures of the throttle, for every system, and BookKeeper, which writes each byte twice, meets it sooner.

The *ceiling* is a third of what fio wrote and synced straight after a run of Tallyfs, over about three times that run's payload (less the ladder's last step, and at least 8 GB). *A burst* is orchard for four seconds, which ends before the throttle.

| Round | 1 | 2 | 3 |
|---|---|---|---|
| The ladder, and its ceiling, MB/s | 300, and 753 over 14 GB | 250, and 610 over 10 GB | 300, and 619 over 14 GB |
| orchard | 338, and 806 over 12 GB | 409, and 450 over 15 GB | 346, and 626 over 12 GB |
| A burst | 455, and 678 over 8 GB | 403, and 659 over 8 GB | 422, and 682 over 8 GB |

The burst's ratio, 62%, is the only steady one.

## The targets

| Workload | Tallyfs | With 4 MiB chunks | BookKeeper | Kafka | Baseline |
|---|---|---|---|---|---|
| ladder: most MB/s with p99 within 50 ms | 300 (250) | Not run | 150 (150) | | 250 (200) |
| orchard, MB/s | 346 (338) | 328 (314) | 270 (241) | 169 (153) | 347 (263) |
| hot, MB/s | 357 (341) | 379 (368) | 283 (280) | 130 (121) | 404 (348) |
| small, records/s | 208,000 (179,000) | 197,000 (180,000) | 199,000 (145,000) | | 22,000 (20,800) |
| lone, p50 in ms | 0.58 (0.71) | | 1.07 (1.24) | | 1.01 (1.02) |
| orchard, the servers' CPU in s/GB | 18.5 (21.1) | 18.1 (24.0) | 13.5 (13.8) | 92 (99) | 18.4 (18.4) |
| orchard read back by 16 readers, MB/s | 7,010 (6,840) | 6,360 (5,980) | 1,210 (1,140) | 3,110 (2,530) | 6,840 (5,840) |
| hot read back by one reader, MB/s | 1,940 (1,740) | 2,570 (2,540) | 269 (254) | 941 (889) | 1,250 (1,230) |
| On tmpfs, so not durable: orchard, MB/s | 2,810 (2,700) | | | | |
| On tmpfs: small, records/s | 513,000 (497,000) | | | | |

These ratios are for the default 64 MiB chunks. No verdict changes with 4 MiB. That ladder was left out for time; in the sitting before, both sizes reached 300.

| | To the best peer | To the ceiling | To the baseline | Target | |
|---|---|---|---|---|---|
| ladder | 2.0 × | 48% | 1.2 × | 1.75 ×, and 80% | **Missed**, for the ceiling |
| orchard | 1.28 × | 55% | 1.00 × | 1.4 ×, and 90% | **Missed** |
| hot | 1.26 × | 57% of orchard's | 0.88 × | 1.4 ×, and 85% | **Missed** |
| small | 1.05 × | | 9.5 × | 2 × | **Missed** |
| lone | 0.54 × | | 0.57 × | Half | **Missed**, narrowly |
| CPU | 1.37 × | | 1.01 × | A third | **Missed**, and worse than BookKeeper |
| Read back by 16 | 2.3 × | | 1.02 × | 1 × | Met |
| Read back by one | 2.1 × | | 1.55 × | 1 × | Met |
| orchard on tmpfs | | | | 2,000 MB/s | Met |
| small on tmpfs | | | | 1,000,000 a second | **Missed** |

- **Only lone and reading back are proven gains on BookKeeper.** Its runs overlap Tallyfs's on the ladder, orchard, hot and small. The baseline's overlap on the ladder, orchard, hot, CPU and reading back by 16, and its median for hot is the better.
- **BookKeeper won some pairs.** In the first round it made 354 MB/s on orchard, against 338. In a trial on another such VM, at commit `78fd248`, it made 358 against 329.
- **The ladder's 2.0 × is generous.** Its steps are 50 MB/s apart, and BookKeeper reached 150, 150 and 250. In that trial and in earlier sittings it reached 200, which would make it 1.5 ×.
- The windows are seconds long. None of this is a sustained rate, and a JVM may still gain from a longer run.
- Reads come from the page cache, with checksums verified.

![p99 against load](performance.svg)

| p99 in ms, at MB/s offered | 150 | 200 | 250 | 300 | 350 |
|---|---|---|---|---|---|
| Tallyfs | | 10 (14) | 13 (34) | 17 (97) | 4,900 (5,900) |
| The baseline | | 18 (20) | 36 (170) | 250 (250) | 5,400 (5,500), in two runs |
| BookKeeper | 16 (17) | 460 (590) | 11,000 (17,000) | | |

In the trial, Tallyfs's p99 was 10 ms at 300 MB/s and 5,300 at 350, and then 36 at 400 and 38 at 450. So we take the cliff for a stall of the disk, and not for the most that Tallyfs can take.

### Again, on the last code

Commit `5a665a44ff6f` and the baseline, in three alternating runs of `cargo xtask bench table --basic` on another VM of the kind. No peer ran, and no ceiling was taken.

| | Tallyfs | Baseline |
|---|---|---|
| ladder, MB/s | 300 (300; once 350) | 250 (200) |
| Its p99 at 300 MB/s, ms | 22 (37) | 259 (272) |
| orchard, MB/s | 350 (313) | 373 (343) |
| Its CPU, s/GB | 17.7 (18.1) | 16.3 (25.1) |
| hot, MB/s | 402 (319) | 421 (353) |
| small, records/s | 224,000 (207,000) | 22,700 (21,400) |
| lone, p50 in ms | 0.58 (0.60) | 1.02 (1.05) |

So the gains on the baseline are in latency and in small records. In a closed loop of large records there is none, and the medians are 5 or 6% worse.
On a Xeon VM, all 30 scenarios passed once at that commit with their data in memory, and once on a real disk at `3f3bf5f`, which differs by the one error. The two that are meant for separate
machines ran scaled down. On the real disk at the last commit, `kill.toml` stalled for 78 ms and `pause.toml` for 227, and both floods passed.

### With wide files

Six servers on one disk have nothing to gain from a wide file, and should lose nothing. Commit `15503e8`, from before the limits on clients and wide files, ran three times in turn with `12061af` and a small change to rpc, since removed.
The windows were of two to four seconds, so these are bursts, and can't be compared with the tables above.

| | `15503e8` | With wide files |
|---|---|---|
| orchard, MB/s | 389 (383) | 443 (438) |
| hot, MB/s | 604 (561) | 589 (588) |
| small, MB/s | 191 (184) | 204 (176) |
| Its servers' CPU, s/GB | 42.3 (42.8) | 43.1 (45.1) |
| lone, p50 in ms | 0.65 (0.66) | **0.82** (0.83) |
| ladder, p99 in ms at 200 MB/s | 11.3 (11.6) | 12.2 (14.6) |
| On tmpfs: orchard, hot and small, MB/s | 1,816, 1,337, 409 | 1,962, 1,302, 433 |
| On tmpfs: kill, longest append in ms | 16 (17) | 15 (15) |
| pause | 183 (190) | 159 (183) |
| kill-leader | 10 (11) | **20** (122) |

**lone was 26% slower, and we don't know why.** A busy VM doesn't show it. kill-leader was slower because a new leader widened the file for nothing. That is mended, and on the busy VM its longest append
is now 10 to 17 ms. The ladder's p99 was 8% higher, and the rest is no worse beyond the noise. [The journal](one-disk-with-wide-files.md) has every run.

### The peers

BookKeeper had a ledger for each file, three copies that all acknowledge, and a synced journal. For orchard and hot it had the settings that
gave it most throughput: `journalMaxSizeMB=256`, `flushInterval=5000`, `flushEntrylogBytes=0` and `journalRemoveFromPageCache=true`. A ledger has one
writer, so a file's writers shared a handle in memory, which favours it. Against it, its journal had no disk of its own. Kafka had a partition for each file,
three replicas, `acks=all`, and a sync after every write. Both had Tallyfs's windows, but for a longer warm-up on the ladder (8 s) and lone (7 s).

Kafka ran only orchard and hot, and HDFS didn't run. These are medians of one to three **earlier** runs, on the same kind of VM:

| | ladder | orchard | hot | small | lone | CPU s/GB | Read back by 16, and by one |
|---|---|---|---|---|---|---|---|
| Kafka 4.4 | 0 to 50 | 183 | 150 | 7,400 | 3.7 | 70 | 4,200 and 1,100 |
| HDFS 3.5, with `hsync` | 75 | 94 | 96 | 2,900 | 1.4 | 108 | 860 |
| BookKeeper | 200 | 281 | 288 | 170,000 | 0.93 | 17 | 1,500 and 310 |

## The slowest requests

[The lab](../testing/lab/README.md) ran the scenarios, and no peer was run beside them. *Slow disks* are a model, of 5 ms a sync and 120 MB/s for each server.

| Target | Result | |
|---|---|---|
| With 3,000 clients that share nothing, and tails and cold scans, 80% of the ladder | 300 MB/s (200), and 350 (200) with 32 clients and no readers. Both had 4 MiB chunks | Met by the medians, 86%. The rounds gave 57%, 150% and 86% |
| Tails within 20 ms of the acknowledgement at p99, under that load | 7.6 ms (11.3) | Met |
| At 70% of the ceiling, a kill stalls appends for at most 200 ms | 347 ms at best; [see below](#failover) | **Missed** |
| And a pause for at most 600 ms | 443 ms at best, and seconds in the other two | **Missed** |
| And p99 is back within 50 ms in 2 s | At best 58 ms after the kill, and 74 after the pause | **Missed** |
| Offered twice the ceiling, throughput stays within 10% of its peak | 454 MB/s (425), against 422 in a burst of orchard | Met |
| And a quiet file's p99 stays under 250 ms | 172 ms (192) | Met |
| And a chunkserver stays under 512 MiB | 352 MiB (370) | Met |
| The same flood on slow disks, at 500 MB/s: throughput | 214 MB/s (209), against orchard's 204 | Met |
| The quiet file's p99 | 222 ms (229) | Met |
| The largest chunkserver | 344 MiB (346) | Met |
| On slow disks, 80% of the bandwidth | orchard 204 MB/s (204) of 240. hot, which has three disks at a time, 104 (103) of 120 | Met: 85% and 87% |
| Stuck readers delay no one | p99 24.9 ms with 50 of them, and 23.5 without, on slow disks at 20 MB/s | Met, [in an earlier sitting](floods.md) |

In five of those six floods the lab reported that its generator hadn't kept up, so less may have been offered than was meant. With no load beside it, lone's longest append took 5.5 ms (6.5), and BookKeeper's 16 (17).

**Five of the 27 runs broke the lab's [fifth rule](../testing/lab/README.md#safety)**, that all is acknowledged and repaired in the time allowed to settle, which was 10 s. Four were of the six ladders above, which climb to 500 MB/s, far into the throttle, and ended with records
never acknowledged. The other was the pause at 564 MB/s, where a chunk was repaired too late. All five were offered more than the disk took, and none was traced further.

### The scenarios as they are committed

| `testing/lab/scenarios/speed/` | Passed | In the three rounds | Limit |
|---|---|---|---|
| `kill.toml`, at 250 MB/s | 3 of 3 | Longest append 134, 195 and 191 ms | 200 |
| | | p99 from 2 s after: 30, 43 and 40 ms | 50 |
| `pause.toml`, at 250 MB/s | 3 of 3 | Longest append 307, 382 and 331 ms | 600 |
| | | p99 from 2 s after: 21, 36 and 35 ms | 50 |
| `flood.toml`, at 720 MB/s | 3 of 3 | 442, 441 and 439 MB/s | At least 300 |
| | | The quiet file's p99: 111, 212 and 211 ms | 250 |
| `flood-slow-disks.toml` | **2 of 3** | 0, **0.57%** and 0 stored twice | 0 |

`kill.toml` has little room, and those runs had a rested disk. **It failed in the trial**, with a longest append of 317 ms, straight after a ladder had overloaded the disk.
One cause of records stored twice on slow disks [has been mended since](floods.md); we didn't confirm that it was this run's.

### Failover

3,000 writers on 300 files were offered 70% of that round's ceiling for orchard. In two rounds that was more than the cluster could take, and it was
seconds behind before the fault. Only the lowest rate says anything of a failover. Times are in ms, and are infinite where records were left unsent or unanswered.

| Offered | Fault | p99 before it | Longest append | p99 from 2 s after it |
|---|---|---|---|---|
| 564 MB/s | Kill | 12,000 | Infinite | Infinite |
| | Pause | 12,300 | Infinite | Infinite |
| 438 MB/s | Kill | 5,860 | 7,300 | 3,060 |
| | Pause | 2,280 | 3,150 | 1,350 |
| 315 MB/s | Kill | 27 | 347 | 58 |
| | Pause | 33 | 443 | 74 |

In an earlier sitting, with 500 writers on one file at 50 MB/s, commit `1914dfb99154` gave 23 ms (23) for a kill and 335 (336) for a pause, and killing the coordinators' leader cost nothing that could be seen.

## TLS, the gateway and Python

These are from an **earlier** sitting, at commit `3832ba782612`, and weren't taken again.

| | Result | Target | |
|---|---|---|---|
| orchard with TLS and a token | 339 MB/s (333), against 336 without. The servers' CPU is 23.0 s/GB against 18.1, and reading back makes 77% of its rate | 85% of the throughput | Met, where the disk is the limit |
| One Python process, 100-byte records | 526,000 a second (521,000), against the Rust client's 1,710,000 | 100,000 | Met |
| The gateway, 100-byte records | 1,550,000 a second (1,490,000). A lone append takes 0.6 ms longer | | |

[tls-and-tokens.md](tls-and-tokens.md) and [edge-costs.md](edge-costs.md) have more.

## Why the targets are missed

- **The ladder, orchard and hot** are bound by the disk: orchard goes eight times as fast on tmpfs.
  - **[The throttle](#the-disk-is-throttled)** falls inside the measured window, so much of the ratio to the ceiling is who met it. In a burst orchard makes 422 MB/s and not 346.
  - **A sync costs as much as 150 KB.** orchard syncs 900 files in groups of some 300 KB, and fio syncs eight in groups of 4 MiB, so [a third of the disk goes on syncs](syncs-at-once.md). That fits the burst's 62%.
    Cold files' small appends are also [written twice](write-path.md).
  - hot has no such excuse, with one file and large groups. It writes 10 to 13 GB, so it may meet the throttle. Why it is no faster than the baseline here wasn't traced.
- **small.** On a real disk it is bound by the disk, since it writes about 1.6 times its bytes. On tmpfs it is bound by [the cost of a batch](cost-of-a-record.md): two calls
  and a write to each replica's file, for five records or so.
- **CPU.** About 85% of orchard's is the kernel's: copies through TCP, the page cache, the block layer and wake-ups. Giving a disk fewer syncs at once saved a third of it
  [when that was tried](syncs-at-once.md), and this sitting shows no such saving.
- **lone** is about 0.3 ms of disk, and five thread wake-ups in a row.
- **Failover.** 70% of fio's ceiling is about all that the cluster can take with no fault, or more. The writers' backlog then meets the sealing and copying of the old chunks, on a disk with nothing to spare.
  See [failover-under-load.md](failover-under-load.md).

## Running it

    cargo build --release
    cargo xtask bench table --skip ladder-4MiB orchard-tls   # one round, as above, in 11 minutes. Needs fio, and 55 GB of disk
    cargo xtask bench edges                                   # the gateway and Python

To compare with another commit, build it, and run `cargo xtask bench pairs ITS_BINARY target/release/tallyfs --rounds 5`. That alternates the two in bursts of under 12 GB, and rests the disk
between them. `xtask/src/bench/` names every window and option. The table's parts also run alone:

    scripts/bench orchard --warmup 6 --seconds 6     # starts a cluster, checks every byte, and prints a line of JSON
    cargo xtask bench slow-disk hot
    cargo xtask bench ceiling --warmup 6 --seconds 6
    target/release/tallyfs-lab run testing/lab/scenarios/speed/kill.toml

The fill before the sitting was this, with all but 6 GB of the free space:

    fio --name=fill --filename=/tmp/fill --rw=write --bs=4m --direct=1 --size=74g; rm /tmp/fill; sync

`scripts/bench --help` describes the workloads, and [measuring-load.md](measuring-load.md) the method.
[testing/peers](../testing/peers/README.md) runs the peers on the same workloads: `cargo xtask bench peer bookkeeper --warmup 6 --seconds 6`.

Two things have changed in these commands since the older write path's figures were taken. The ceiling was buffered writes with a sync after each 4 MiB, and is now direct
writes, which reach about twice as much. And the table's failovers were at 70% of that ceiling, where they are now at 70% of the ladder's best rate.
