# The engine's limit

## The problem

With the data on tmpfs and the cluster on twelve cores, the sustained rate is limited by CPU. The aims were about 2,100 MB/s with a p99 within 50 ms, and the chunkservers' CPU at 400 MB/s within 1.6 times that of [the skeleton](turns.md).
**This work meets neither.** In short steps 1,000 MB/s holds, 1,300 misses, and the twelve cores are full at about 1,450. At 400 MB/s the chunkservers take about three times the skeleton's CPU.

## What a record costs

This is a profile of `87badf3f`, with three servers at 220 MB/s on three cores of a busy Xeon. The chunkservers took 9.4 s/GB there, and the skeleton 4.0.

| Share of the chunkservers' CPU | % | The skeleton |
|---|---|---|
| The disk threads: the log's writes, parity and checksums | 37 | The same, but into a ring whose pages exist |
| Writing to sockets, in the kernel | 13 | The same bytes, in one write to each connection for each turn |
| Reading sockets, in the kernel | 8 | One read of each connection for each turn, where we make one or two for each long message |
| Followers: a task, two boxes, two timers and a copy for each request | 9 | No requests |
| Tasks: tokio, the fair queue, wakers and clock readings | About 10 | None |
| Allocating, besides the followers' | About 3 | None |
| The shard, the store's queue, rpc's routes and the rest | About 20 | A few hundred instructions |

A record also cost 1.3 context switches and about 1.4 page faults. Outside the kernel, the copies and the checksums, no function had over 1.2%. Even libc's wrapper of `nanosleep` took 2 µs a call.
So we infer that the cost is in cache misses, and not in instructions: each record streams about half a megabyte through a core's cache. The machines have no counters that could confirm that.

## What each change gains

Six servers and five coordinators had twelve cores of a quiet EPYC VM, and the load had the other twenty. Each run had a fresh cluster, and steps of 4 or 5 s. **Such short steps flatter a p99, and the log was still growing, which costs more CPU than a steady state.**
A cell lists every run, and most variants ran only once or twice. One variant's runs differ by up to 5%. The switches and the harness are in commits `2d67584a` and `6e5cff21`, under `try/`.

| First sitting | Network threads' CPU at 800 MB/s, s/GB | All the servers' | Acknowledged of 1,200 MB/s |
|---|---|---|---|
| Before | 6.35, 6.09 | 10.8, 10.2 | 1,121, 1,117 |
| **Followers with no task or copy, and confirmations that share the batches' write** | **5.27** | 9.1 | 1,169 |
| That, and bundles of up to 500 KiB for long batches too | 5.39, 5.59 | 9.3, 9.5 | 1,219, 1,159 |
| The row above, and memory is never given back | 5.38 | 9.2 | 1,153 |
| That, and huge pages for the whole heap | 4.90 | 8.7 | 1,200 |
| The third row, on one thread whatever the load | 4.41, with a p99 of 69 ms | 8.3 | 1,058 |
| The third row, with turns of 4 ms | 5.24 | 9.2 | 1,155 |

The second sitting has the store's single pass over a group too, which took the disk threads from 3.5 to about 2.4 s/GB. Each row differs from the first in one way.

| Second sitting | CPU at 1,000 MB/s, s/GB | p50 and p99, ms | p99 at 1,300 | Acknowledged of 1,500 |
|---|---|---|---|---|
| Two event loops, a busy heap in huge pages, and turns of 2 ms | 8.0, 8.2 | 14 and 33, 15 and 30 | 428, 208 | Not run, 1,434 |
| **Two threads that steal work, as before** | 8.4, 8.3 | 14 and 29, 14 and 28 | **83, 63** | 1,321, 1,505 |
| Two event loops that never give way to stealing | 8.3 | 14 and 32 | 107 | 1,361 |
| The heap as before | 8.4 | 15 and 61 | 132 | 1,465 |
| Followers wait 24 ms, and not 12 | 8.3 | 14 and 39 | 165 | 1,358 |
| **Turns of 1 ms** | 8.8 | **11** and 30 | 90 | 1,387 |
| The skeleton, on sixteen cores with its load, at 1,600 MB/s | 3.3 | 9 and 15 | | |

The skeleton gave no figures at 2,200 MB/s, which it probably couldn't carry.

## What was kept

- **A follower's request waits beside its shard.** S15 is unchanged: the request still takes its round as it arrives. Its reply shares the cache's buffers, and could so keep more memory than it is charged for. So only 24 unwritten replies may do that, and a task copies any other.
  A waiting request has no timer, so a long poll ends up to 100 ms early.
- **A busy server keeps its freed memory, and moves the dense parts of its heap to huge pages.** About 80% of it moves within a few seconds. That halves the page faults, and shows no clear gain in CPU on this workload.
  On `small`, on four cores of the Xeon, it took the servers from 28.1, 28.7 and 31.1 s/GB to 27.5, 27.7 and 29.2, for 25 MiB more at the peak. Huge pages for the whole heap would be simpler, but [double the memory](cost-of-a-record.md).
- **Turns last 1 ms, and not 2.** At 400 MB/s that took the median from 9.9 to 6.7 ms, and the servers' CPU from 9.3 to 10.4 s/GB. At the limit it costs nothing, since a full server never sleeps. So it spends only CPU that is spare, though that takes us further from the aim at 400 MB/s.
- **In turns, small records don't wait for their lease's batch in flight,** up to 18,000 frames a second. In a run on many machines a primary took 28 ms for records of 1 KiB, and 11 to 13 for large ones. That wait should explain a third of the 28 ms, but **we haven't measured this change**.

## What wasn't kept

| Try | Result |
|---|---|
| All of a turn's batches for one disk in one message (`2d67584a`) | No gain. It saves a read and an answer for each batch, and perhaps loses as much by outgrowing the core's cache before the checksums |
| A second event loop for the connections of primaries and readers (`b09e03fc`) | One thread takes a sixth less CPU than two that steal work, and we had blamed the wake-ups. But two fixed loops cost as much as stealing, and had worse tails. So the cost is probably the state that two cores share |
| Leaving the one thread only at 92% | A tenth less CPU at 800 MB/s, and worse at 1,200 |
| Fat LTO with one codegen unit | 7% in the one clean pair of runs, and nothing on small records. The mutants rebuild the release profile many times, so it would need a profile of its own |

## Why overload is a cliff

The load is an open loop, so a shortfall of 10% for 5 s is already half a second of queue, and the twelve cores are simply full. The rate doesn't collapse: offered 1,600 MB/s, the first sitting's builds still acknowledged 1,110 to 1,270.
Two things make it somewhat worse. A backlog takes a server past its memory budget, and it then had up to six page faults for each record. Followers also fall behind the cache, which holds about a tenth of a second at these rates, and are then served from the log.

## What is left

2,100 MB/s needs about 5 s/GB in all. At 1,500 the network threads take 4.4, the disk threads 2.6 and the coordinators 0.6, and nearly 60% of the total is in the kernel.
No one kind of cost is left that would close that gap. It needs the skeleton's shape: one thread for each shard, which owns its connections and shares nothing, and several shards for a fast disk. We didn't try io_uring, or followers that subscribe.
