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
It now lets the other ready tasks run first. Doing that always was a mistake: a lone append went from 0.50 to 0.62 ms. So it did that
only within 100 µs of its last write, until [the second pass](#a-second-pass-fewer-hand-offs).

**The allocator** was the gain for reads: row a read orchard back at 6,800 MB/s against 5,700, and hot at 1,690 against 1,300. The
price is memory. The eleven nodes held 810 MB in all under orchard, against 400. A chunkserver that has had no load holds 14 to 15 MiB,
and one that was flooded still held 45 to 60 MiB four seconds later.

## Where the first pass ended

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

## A second pass: fewer hand-offs

This was on ten cores of a Xeon VM, with the data on tmpfs. We began by counting, with `perf stat` on the system calls' tracepoints.

| For each record | small, e70993e | small, 1f71959 | lone, e70993e | lone, 1f71959 |
|---|---|---|---|---|
| The servers' system calls | 2.05 | 1.64 | 44 | 31 |
| Of those, writes to sockets | 0.52 | 0.34 | 5 | 5 |
| Writes to files | 0.63 | 0.62 | 6 | 6 |
| The servers' context switches | 0.14 | 0.11 | 13.8 | 7.8 |
| Their page faults | 0.16 | 0.03 | 0.3 | 0.3 |
| The client's writes to sockets | 0.41 | 0.19 | 1 | 1 |

**Measuring was the hard part.** Other work on the host moved one build of small between 140,000 and 310,000 records a second within minutes, and alternating
runs couldn't show a gain of 10%. What worked was to run two builds **at the same time on the same cores**, and compare their CPU for each GB. A build against itself
then came to between 0.98 and 1.02. Each has only half the cores, so this measures cost and not speed.

### What was kept

The figures are the CPU that small took, as a share of what it took without the change, in each pair of runs.

| | Servers | Client |
|---|---|---|
| A batch's answers are callbacks (39ba1ca) | 0.91, 0.91, 0.92 | |
| A connection's task always gives way before it writes (45382e1) | 0.98, 0.98, 0.96 | 0.93, 0.92, 0.90 |
| One thread for a disk's journal (1f71959) | 0.99, 0.95, 0.92, 0.96 | |

**Callbacks.** A batch had a task at each secondary, a channel at each disk and each call, and a boxed future for each of its three answers, and every answer woke the pipeline.
Now the store and the connection call straight into the primary, and only a commit or a failure wakes the pipeline. That made one thing harder: a failed sync fences the replica a
moment before the primary hears of it. A pipeline that stopped on meeting the fence would report nobody, so it waits to be told why.

**Alone, or in company.** The time since the last write was the wrong sign of load. Under small each of the 192 client connections is written only every 2 ms or so, so the first message of
every burst looked lone, and went by itself. The right sign is whether the connection has another call under way. If it has, the task gives way and then writes. If it
hasn't, whoever has the message writes it there and then, even a disk thread. That second half is the whole of lone's gain, 0.50 to 0.34 ms: the callbacks alone left it at 0.50.

**The journal's thread.** Half of the servers' page faults were in filling bundles. tokio's pool wakes the thread that has waited longest, so bundles were made on many threads by turns, and each
grew a heap of its own. With one thread, the nodes' memory under small fell by nearly half too.

**The load generator** was about two fifths of the client's profile. A producer with one record in flight no longer puts it in a set (09c5223), which took the client from 11.7 to 9.5 s/GB.
The workload is the same, and that part of the gain is not the product's.

### What lost

None of these was committed.

| | Result | Why it was dropped |
|---|---|---|
| A busy connection holds its messages until they are half of its calls, for 3 ms at most | Servers 1.03, 1.03, 1.07, beside giving way | Giving way already halved the writes, with no timer |
| Appends and answers send the next batch themselves, with no pipeline task between | 0.91, 0.98, 1.01. Answers only: 0.99, 1.02, 1.01, 0.97. Records a second 0.97 over eight alternating runs | No clear gain, for one more lock |
| The pipeline gives way before it sends | 1.01, 0.96, 1.04 | No gain |
| Small records gather to 256 KiB, not 32 | 1.01, 1.03, 1.01 | No gain. Most batches are cold files' |
| The disk thread tells all of a bundle's waiters itself | 1.02, 0.94, 0.98 | No clear gain, and the disk would wait for it |
| Reading 64 KiB ahead, not 16 | 1.02, 1.01, 0.94, 0.94 | No clear gain, and a record would keep four times as much alive |
| Journaled bytes wait in memory, and go to their replica's file 64 KiB at a time (a rough draft) | 0.97, 1.02, 0.96, 1.04, and half as much memory again | We had expected the most from this, since those writes are a fifth of the profile. On tmpfs the cost seems to be the pages and not the calls. It wasn't tried on ext4 |
| A pool of our own, which wakes the disk thread that was last used | 0.93, 0.91, 0.90, 0.93, 0.95 | **A real gain**, but the journal's thread gets more than half of it in eight lines |
| The network thread does the sync itself, and hands its other work over (`block_in_place`) | lone 0.245 ms against 0.285. small was slower in three runs of five | It can't go with a thread for the journal |
| The primary calls its own disk after the secondaries, not before | lone 0.33 ms against 0.35 | Within the noise |
| Huge pages for the heap | Servers 1.12, 1.23, 0.91; client 0.87, 0.92, 0.80 | Twice the memory |
| The allocator never gives memory back | orchard 0.94, 1.06, 1.02 | No gain |

Two ideas weren't built. One message for several files' batches would save little, now that they share a write. And a request could carry several writers' records only for the dozen hottest files,
since only those have two writers in one of the 32 clients.

### Where it ended

Alternating runs on the ten cores: medians of five for small and lone, and of three for the rest, with the worst in brackets. The windows were of one or two seconds. The later commit also gives a disk
fewer syncs at once, which may be most of orchard's gain: the callbacks and the new writes alone took it from 5.15 to 4.92 s/GB.

| On tmpfs | e70993e | 1f71959 |
|---|---|---|
| small, records/s | 250,000 (209,000) | **325,000** (267,000) |
| small, the servers' CPU and the client's, s/GB | 24.0, 13.6 | 18.6, 10.2 |
| lone, p50 in ms | 0.35 (0.40) | **0.26** (0.28) |
| orchard, MB/s | 1,580 (1,574) | 1,839 (1,769) |
| orchard, the servers' CPU, s/GB | 5.1 | 4.4 |
| hot, MB/s | 1,489 (1,266) | 1,509 (1,504) |
| orchard offered 400 MB/s, p50 and p99 in ms | 0.86, 2.3 | 0.74, 2.0 |

## What is left

**Small is still far from a million.** A record costs about 29 µs in all, so a million would need 29 cores with nothing wasted. No function of ours has more than 3% of the profile. The servers' largest parts are
writes to files (a fifth), sockets (a fifth), and waking and switching threads (a tenth). A batch holds five records on average, and with 3,000 records in flight over 300 files it could hardly hold more than ten.

**Orchard's CPU is the kernel's**, some 85% of it: five copies through TCP, and three into the page cache. Only sending and writing without a copy would change that.

**A lone append** is the disk and five wake-ups in a row: the primary, a secondary, its disk thread, the primary again, and the client.
