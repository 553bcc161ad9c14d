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

Thread counts were left alone. In one run each, small made 217,000 records a second with 2 threads a server and 177,000 with 32, and lone was the same with both.

## What is left

**Small is far short of a million, and orchard costs half as much CPU again as it should.** And on this VM a lone append spends about half a millisecond in software. With one thread in each
process it took 0.33 ms against 0.62, and half the CPU: in a work-stealing scheduler a wake-up tends to rouse a second thread, and
waking an idle core in a VM is dear. That points to one event loop a core, each owning its leases and their connections, and to
requests that carry several writers' records. Neither has been built. Nor have cached reads been tried without a disk thread
(`RWF_NOWAIT`), since reading already passes its aim.
