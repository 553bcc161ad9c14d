# What a record costs in software

## The problem

With the data on tmpfs the disk is out of the picture, and what is left is our own limit. The aims were 2 GB/s on orchard and
1,000,000 records a second on small. `perf` on small showed no hot function: the largest entries were the kernel waking and
switching threads (13%), and glibc's allocator (about 8%). The client made 0.9 writes a record.

All figures are from `scripts/bench WORKLOAD --dir /dev/shm --warmup 1 --seconds 2` on a quiet 32-core VM (AMD EPYC), with the six
servers and the load on the same cores. They are medians of three. One build's runs differ by up to 20%, so a smaller difference is
a hint at best.

## What was tried

Each row of small adds to the one named, in one sitting.

| small | Records/s | Servers' CPU, s/GB | Client's |
|---|---|---|---|
| The baseline, 86d79ff | 141,000 | 135 | 29 |
| a. mimalloc, gathered writes, and sending outside the primary's lock | 146,000 | 129 | 24 |
| b. a, with 2 partial batches in flight and not 4 | 154,000 | 123 | 24 |
| c. a, with 1 | 180,000 | 102 | 23 |
| c, without gathered writes | 165,000 | 112 | 29 |
| c, with the pipeline giving way before it sends | 191,000 | 97 | 22 |
| c, with 1 lane to a peer and not 4 | 194,000 | 97 | 23 |
| c, with 8 threads in the client and not 32 | 195,000 | 99 | 22 |
| c, with thin LTO | 194,000 | 99 | 23 |
| c, with 1 lane, 8 threads in the client and 4 in a server | 210,000 | 91 | 21 |

Row c itself ran from 159,000 to 195,000, so none of the four after it is a proven gain, and none was kept. LTO would also slow
every build.

**The batch is what costs, not the record.** A batch is two calls and three trips to a disk thread and back, and with 300 files most
batches held a record or two. But on a real disk, one batch in flight makes a record wait out two syncs: the ladder's p99 at 400 MB/s was
68 ms with one and 38 ms with four. So a batch of under 32 KiB waits while any is in flight, but only in a file whose records average under
2 KiB. Nothing waits on a timer.

**Gathered writes.** A woken connection ran straight after the first task that gave it something, and so wrote one message at a time.
It now lets the other ready tasks run first. Doing that always was a mistake: a lone append went from 0.50 to 0.62 ms. It now does so
only within 100 µs of its last write.

**The allocator** was the gain for reads: row a read orchard back at 6,800 MB/s against 5,700, and hot at 1,690 against 1,300. The
price is memory. The eleven nodes held 810 MB in all under orchard, against 400. A chunkserver that has had no load holds 14 to 15 MiB,
and one that was flooded still held 45 to 60 MiB four seconds later.

## Where it ended

The two columns are from different sittings on the same kind of VM, so only the larger differences mean much. Both are from before the store had a journal.

| On tmpfs: median (worst) | 86d79ff | ab69dd2 | Aim |
|---|---|---|---|
| orchard, MB/s | 2,045 (2,035) | 2,631 (1,984) | 2,000 |
| orchard, the servers' CPU, s/GB | 10.2 (10.2) | 8.5 (9.2) | 5.5 |
| hot, MB/s | 1,026 (954) | 1,328 (1,258) | |
| small, records/s | 141,000 (126,000) | 193,000 (132,000) | 1,000,000 |
| lone, p50 in ms | 0.53 (0.57) | 0.51 (0.56) | |
| Read back by 16 readers, MB/s | 5,652 (5,559) | 7,859 (5,730) | 4,200 |
| Read back by one | 1,297 (1,207) | 1,995 (1,696) | 1,100 |

With the journal, one run of small on a busy VM of another kind made 288,000 records a second.

## One event loop, or several threads

In a work-stealing scheduler a wake-up tends to rouse a second thread, and waking an idle core in a VM is dear. So we tried each server on a single event loop
(`K_ST=0` in commit d15fc21). Medians of three on a quiet EPYC VM, in short runs:

| | One loop | 2 threads | 6 threads |
|---|---|---|---|
| lone, p50 in ms | 0.71 | 0.75 | 0.88 |
| small, records/s, and s/GB | 202,000, 34 | 187,000, 48 | 172,000, 58 |
| orchard, s/GB | 14.3 | 15.4 | 16.0 |
| orchard on tmpfs, MB/s | 1,490 | 1,800 | 2,170 |
| small on tmpfs, records/s | 267,000 | 385,000 | 379,000 |
| hot on tmpfs with TLS, MB/s | 436 | 576 | 663 |

One loop is better wherever the disk is the limit, and a third worse wherever it isn't. It would also do 3,000 TLS handshakes one after another in a failover. The default is now **four threads
at most**, and `--threads` changes it. A scheduler that starts as one loop and spills over was sketched and not built: on small a single loop is always busy, so it would spill just where it shouldn't.

**One lane.** With a single connection between two servers, small gained 5 to 29% in all six pairs of runs, since a packet then carries more batches. But a busy file would hold up every other
on a link that it fills. So only files of small records share a lane, and a lease changes lanes when it has nothing in flight.

## What is left

**Small is about half way to a million on tmpfs, and orchard's CPU is nowhere near a third of BookKeeper's.** In a profile of orchard, 85% is the kernel: five copies through TCP, three into the page cache,
the block layer and wake-ups. In small no function has over 3%, and the largest part is TCP's cost for each short write. Requests that carry several writers' records, and batches that carry several
files', are what we would build next. A lone append is 0.31 ms of disk, and eight thread wake-ups in a row. Only polling would halve it.
