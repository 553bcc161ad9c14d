# Tuning the peers

**Chosen:** Kafka with no sync gets few threads, the parallel collector, segments of 64 MiB and a minute of warm-up. Every peer is judged over whole minutes, as Tallyfs is.

## The problem

On twelve cores Kafka [had never held 50 ms](the-engine-benchmark.md#the-peers), even at 200 MB/s. It had 32 I/O threads and 4 fetchers on each broker, to overlap syncs that it wasn't making, and its JIT compiler had had only seconds on full cores.
BookKeeper had had only steps of 10 s on tmpfs, and had never run with the retention of `disk`.

## Kafka

These ran on a VM with 32 AMD EPYC cores. The brokers had twelve, the load twelve more, and a benchmark of the disk had the other eight. All of the VM's memory was touched first, since a page's first use is slow in a VM.
Each setting ran once: 45 s of warm-up, and then steps of 5 or 8 s. Every record was verified.

The first row has 2 network threads, 4 I/O threads, 1 fetcher, a pre-touched heap of 2 GB in huge pages, segments of 16 MiB, and consumers that wait up to 50 ms for 1 MiB. Each other row changes only what it names.

| p99 in ms, at MB/s | 400 | 600 | 800 | 1,000 |
|---|---|---|---|---|
| Few threads, and warm | 18 | 52 | 96 | 794 |
| `linger.ms=10`, and five requests in flight | 27 | 62 | 560 | 3,731 |
| Followers wait 4 ms for 512 KiB (the host was busy) | 38 | 284 | 263 | 6,128 |
| 4 network threads, 8 I/O threads and 2 fetchers | 23 | 47 | 195 | 1,595 |
| **The parallel collector, and batches of 128 KB** | 17 | 27 | 83 | 2,193 |
| **Segments of 64 MiB, and consumers that don't wait for bytes** | 18 | 33 | 55 | 126 |

We took the last two together. We had guessed that longer waits would save CPU, through fewer requests, but the brokers took 18 to 19 s/GB at 600 MB/s under every setting, which is nearly all of their cores.
There was no time to part the changes within a row, or the first row's threads from its warm-up. An expert with a day may do better.

## Whole minutes

| p99 in ms, at MB/s | The lower rate | The higher rate |
|---|---|---|
| Kafka, no sync, on tmpfs | 600: 31 | 750: 6,869 and 70 |
| BookKeeper on tmpfs | 600: 43 and 14 | 750: 2,312 and 440 |
| BookKeeper under the rules of `disk`, on eight cores with its load | 65: 16, 25 and 17 | 90: 114, 89 and 94 |

Kafka's 6,869 came after a warm-up at 750 MB/s, and its 70 after two minutes at 600. BookKeeper's first run on tmpfs met a busy host.

## Plain commands replace the comparing script

`testing/peers/compare` built 0.1.0 and the baseline, chose each round's rates from the round before, and drew a plot. Its workloads were those of [one sitting](one-sitting.md), which no goal uses now.
Each of today's figures is one command of `scripts/bench` or `testing/peers/run`, so we deleted it. It was last in commit `ebff6e3a`.
