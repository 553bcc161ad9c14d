# Performance while 0.2.0 was being built

These figures are of several commits, from several sittings. [The current report](../docs/performance.md) replaces them.

Where a benchmark ran three times, its table shows all three runs. The machine was an otherwise idle VM with 32 AMD EPYC cores and one virtio disk, with ext4 and about 79 GB free.
Six chunkservers, five coordinators and the load shared it, so all three replicas were on one disk. Every acknowledged record of the real disk's runs was read and checked. MB is 10^6 bytes of payload, counted once.

[runs-on-many-machines.md](runs-on-many-machines.md) has throughput on a real cluster. [The report of 0.1.0](performance-until-0.1.0.md) has bursts, failovers, and a comparison with BookKeeper and Kafka. None of those has been repeated.

## A continuous load

**Tallyfs sustained 160 MB/s with a p99 of 14 to 17 ms.** 3,000 writers appended incompressible records to 300 files of uneven popularity, with chunks scaled down to 4 MiB. Each file had a follower, and retention dropped chunks after 6 s.
A rate counts only once the logs have stopped growing, and each was measured for 20 s. [The reference](../docs/reference/commands.md#benchmarks) describes the workload. These runs are of commit `18b7870`.

    scripts/bench sustained --chunk-size 4MiB --rate 70,110,160,220 --seconds 20 --warmup 3

| | 110 MB/s | 160 MB/s | 220 MB/s | Target |
|---|---|---|---|---|
| p99, ms | 12, 13, 14 | 14, 15, 17 | **134, 135, 120** | 50 |
| p50, ms | 4.0, 3.9, 4.0 | 4.0, 4.0, 4.0 | 6.7, 6.1, 6.1 | |
| Bytes written for each byte appended | 3.60, 3.66, 3.66 | 3.51, 3.48, 3.48 | 3.31, 3.32, 3.34 | 3.6 |
| Bytes read for each | 0.8, 0.9, 0.8 | 0.6, 0.6, 0.6 | 0.3, 0.3, 0.4 | |
| The servers' CPU, s/GB | 31, 30, 30 | 25, 24, 24 | 21, 21, 21 | 15 at 100 MB/s, **missed** |
| The largest server's memory, MiB | 423, 402, 373 | 423, 402, 373 | 423, 402, 379 | 512 |
| Bytes that the logs gained for each | 0.1, 0.2, 0.2 | 0.0, 0.0, 0.0 | **0.7, 0.7, 0.7** | Under 0.3 |

The logs first levelled off after about 45 s. At 160 MB/s they held 12 GB, most of which is dead, since [quiet files keep a little of each segment live](sustained-on-flash.md#why-the-logs-cant-be-both-small-and-written-once).

In the same sitting, fio overwrote 15 GB durably at 1,079 MB/s for 30 s, so the *roofline* for three replicas is 360 MB/s. **160 MB/s is 44% of that, and the target of 80% is missed.** The disk is throttled unevenly, at times to 370 MB/s.

**Larger chunks have no such figure yet.** With 16 MiB, single runs on two other VMs had a p99 of 151 ms at 100 MB/s and 88 ms at 150 MB/s, while the logs were still growing. The default of 64 MiB wasn't run.

BookKeeper 4.18 sustained 20 MB/s with a p99 of 37 ms, and had 217 ms at 40 MB/s. That was one run with pieces of 16 MiB, on the VM where Tallyfs missed at 100 MB/s, and its host was short of CPU. So it doesn't show that the target of three times BookKeeper's rate is met.

## Small records, and a lone append

These figures and the next section's are of commit `a33bd3be`. The host was short of CPU during its third run, and 0.1.0's lone appends and lines are from other sittings.

| | Now | 0.1.0 | `scripts/bench` with |
|---|---|---|---|
| Thousands of 1 KiB records a second, one in flight for each writer, from 32 clients | 237, 248, 189 | 241, 244, 245 | `small --warmup 2 --seconds 3` |
| The same from 3,000 clients | 175, 172, 144 | 175, 175, 138 | Those and `--clients 3000` |
| One 4 KiB append, p50 in ms | 0.70, 0.85, 1.00 | 0.75, 0.83, 0.77 | `lone --warmup 0.5 --seconds 2` |

The targets for small records, which are 1.75 and 1.4 times 0.1.0's rates, are **missed**. These records are incompressible and sent one at a time, so they gain nothing from packs, and [the load mostly waits for the disk](wake-ups.md).

## Lines of text

Writers that don't wait appended 18.2 and 17.2 million lines of 100 bytes a second, in two runs of `scripts/bench lines --warmup 1 --seconds 2` on a slightly earlier build.
One client appended [such lines from a real log](one-clients-lines.md) to three servers at these rates.

| MB/s | Now | 0.1.0 |
|---|---|---|
| `tallyfs append` | 331, 224, 313 | 106, 119, 121 |
| HTTP, one connection with bodies of 1 MB | 101, 76, 108 | 67, 73, 78 |
| Python's `append` | 83, 73, 71 | 59, 53 |
| Python's `extend` | 195, 210, 173 | |

## Kafka's own tools

`testing/peers/kafka-tools SYSTEM --seconds 4` ran ProducerPerformance and ConsumerPerformance 4.4.0 against commit `b98fe39` and against Kafka 4.4.0, in turn, with the same client settings.
Each system had six storage servers and one metadata server on one 32-core VM with one disk, and Tallyfs had one gateway. Six idempotent producers wrote records of 1,000 bytes to 12 partitions, and one consumer read them back.
The tools count records, but don't compare their bytes. **The VM's host was short of CPU in the second and third rounds, so only the first is a clean comparison.**

| Each of three rounds | Tallyfs | Kafka, syncing each write | Kafka, with no sync |
|---|---|---|---|
| Producing with default settings, MB/s | 452, 100, 156 | 28, 28, 7 | 132, 107, 22 |
| Producing with batches of 256 KiB, MB/s | 412, 419, 585 | 244, 297, 247 | 678, 947, 430 |
| The same, at the highest rate tried whose p99 was within 50 ms | 344, 103, none | | 561, 461, 293 |
| Consuming the default batches, MB/s | 675, 234, 263 | | 566, 518, 89 |
| Consuming the batches of 256 KiB, MB/s | 668, 222, 439 | | 1,254, 895, 650 |
| The longest latency at 50 MB/s when the partition's primary or leader is killed, s | 0.19, 0.23, 0.22 | 10.2, 1.8, 10.9 | |

Our native client took 800, 329 and 641 MB/s with as many clients and files.

## Spinning disks

These are modelled disks of 150 MB/s that take 8 ms for a seek or a sync, under appends to 300 files of uneven popularity. `cargo test --test slow_spinning -- --nocapture` runs one such disk in simulated time.

| The log is | MB/s | p99, ms | Target |
|---|---|---|---|
| On the same disk | 30 | 199 | 150 ms, **missed** |
| On the same disk, and full | 39, flat out | 3,200 | 45 MB/s, **missed** |
| On 4 GiB of flash, with `--log-dir` | 90 | 8 | 50 ms |

[The lab](../testing/lab/README.md#the-slow-disk) runs three real servers on modelled disks. Each of these scenarios in `testing/lab/scenarios/disk/` ran once at commit `625d736`, the first three at the same time.

| Scenario | Result | Target |
|---|---|---|
| `steady-spinning-many-files`, at 30 MB/s | A p99 of 283 ms, and a longest wait of 514 ms | 150 ms, **missed** |
| `sustained-spinning-many-files`, which replaces its 300 files every 5 s | 13 MB/s, and it failed the lab's check. 0.1.0 made 13 to 17 | 45 MB/s, **missed** |
| `sustained-slow-many-files`, which is the same without seeks | 28 MB/s | |
| `cold-file-fast-undrained`, which is one cold reader on the real disk | 841 MB/s | 500 MB/s |

## Running it

    scripts/bench sustained                          # climbs through shares of the roofline. Needs fio
    scripts/bench orchard --warmup 1 --seconds 2     # a burst
    cargo xtask bench edges                          # the gateway and Python
    cargo xtask bench peer bookkeeper --retain 6 --seconds 60 --max-disk-gb 150 --rate 25,50,100

`scripts/bench --help` describes the workloads, and [testing/peers](../testing/peers/README.md) the peers. To compare bursts with another commit, build it, and run
`cargo xtask bench pairs ITS_BINARY target/release/tallyfs --rounds 5`.
