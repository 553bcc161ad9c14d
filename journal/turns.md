# Working in turns

## The problem

On a fast disk the chunkservers took four times the CPU of a skeleton in C that only receives, checks, replicates, writes and feeds followers. Most of the difference went on wake-ups and messages.
Each record was a batch of its own, with its own writes to two sockets, and a follower of a busy file cost a bare confirmation (S15) for nearly every reply.

The aims were 2.5 times 0.3.0's sustained rate on tmpfs, CPU at 400 MB/s within 1.6 times the skeleton's, and twice the rate of lone 1 KiB records. **This work meets none of them.**
It saves a third of the servers' CPU at 400 MB/s, and a fifth at 800. [The next attempt](engine.md) halved the turns.

## What was built

- **Turns.** Under a crowd, a disk's driver steps its shard once and then rests. While it rests, a thread that runs out of work sleeps where no packet or sync can wake it.
- **One lane.** In turns, a primary sends all its leases' batches to a peer over one connection, so a turn makes one write to it. A backlog spreads them over four again.
- **A follower's request waits six turns.** On a busy lease a batch commits meanwhile and serves as the read's round, so S15 is unchanged.
- **Bundles.** From level 3, a step's short batches for one disk share a message and its answer.
- **No copy of a long batch.** A payload over 16 KiB is read into a buffer of its own size, which the store keeps. It used to copy everything under 128 KiB.

A turn adds about three times its length to an append, and that would cripple a few writers that each await their answers. So a turn is at most a 48th of the time between two records of the average writer.
There are none below 3,000 frames a second, where a server has CPU to spare.

## What each part gains

These are switches in commit `4d5980d5`, which alternated on one cluster for 3 s each (`scripts/try-turns`). Six servers, five coordinators and the load shared 16 cores of a quiet EPYC VM, on tmpfs, with chunks of 4 MiB.
CPU is in s/GB, and includes the coordinators'. Each row adds to the one above. There were three runs. The first is left out of this table, since its VM had yet to touch its memory, and all variants but one missed 50 ms at 800 MB/s.

| `sustained` | CPU at 400 MB/s | p50, ms | CPU at 800 MB/s | p99, ms |
|---|---|---|---|---|
| Before | 18.5, 17.5 | 4.3, 3.6 | 13.2, 13.6 | 38, 81 |
| Bundles, and no copy | 18.5, 17.6 | 3.9, 3.5 | 13.3, 13.5 | 21, 30 |
| Turns | 12.5, 11.5 | 9.9, 9.8 | 12.3, 12.9 | 37, 50 |
| One lane | 11.9, 11.2 | 9.8, 9.8 | 11.0, 12.7 | 25, 48 |
| **Followers wait** | **11.9, 12.8** | 10.0, 10.3 | **10.2, 11.5** | 23, 69 |

**Turns raise a crowd's median from 4 to 10 ms.** The followers' wait shows no gain at 400 MB/s, and about 8% at 800. Steps this short flatter a p99, and say little about it.

| `small` | Thousands a second | The servers' CPU, and the load's |
|---|---|---|
| Before | 269, 278, 271 | 32.4, 31.3, 32.5, and about 18 |
| **Bundles** | **285, 290, 292** | 30.4, 29.8, 29.6 |
| Those, and turns of about 0.2 ms | 282, 287, 285 | 30.1, 29.6, 30.1 |
| Turns of an eighth of a writer's round trip | 229, 233, 224 | 30.2, 29.5, 30.9 |
| Those, on one thread | 220, 229, 221 | 25.1, 23.8, 24.5 |

Turns gain nothing in a closed loop, so there are now none shorter than 0.4 ms.

## What wasn't kept

| Try | Result |
|---|---|
| Never leaving the one thread | A fifth less CPU for small records, but at 800 MB/s the p99 was 129 and 230 ms |
| Turns of 3 ms, with one thread until it is 88% busy | CPU of 9.9 and 11.1 at 400 MB/s, for a median of 14 ms. No gain at 800 |
| Always gathering a group in huge pages | No gain |
| Huge pages for the heap (`MIMALLOC_ALLOW_THP=1`), on a busy Xeon at 220 MB/s on three servers | 7.6 and 7.8 against 8.7 and 8.3, with the same peak of memory. It [once doubled the nodes' memory](cost-of-a-record.md), and we didn't measure an idle server. It is worth another try |

**One message for all of a turn's batches** wasn't built. Its answer would make a quiet file wait for a flood, or for another chunk's file to be created, which the store's fair queue exists to prevent.
A long batch would also lose its own buffer. So `Replicate` stays, for long batches and for level 2, and those share only a write.

**Followers that subscribe** weren't built. All the handling of their requests is about 5% of the servers' profile besides its system calls, and half of that is copying the bytes, which a subscription would do too.

## Beside 0.3.0

These are three alternating runs of 0.3.0 and `af8edcee`, which has the balancer's, the clients' and the store's changes too. The cluster and the load shared 16 cores of an idle AMD EPYC VM, with the data on tmpfs and chunks of 4 MiB.
Each step lasted 12 s, or 8 at the lowest rate, and every record was verified.

| MB/s | p99 in ms, 0.3.0 | Now | p50, 0.3.0 | Now | Servers' CPU s/GB, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 400 | 8, 9, 9 | 18, 18, 18 | 4.0, 4.4, 4.2 | 11.2, 11.4, 11.4 | 17.9, 18.3, 17.8 | 11.2, 11.8, 13.7 |
| 800 | **90, 74, 79** | 26, 32, 28 | 11.3, 9.5, 12.2 | 14.5, 15.6, 14.7 | 13.5, 13.4, 13.7 | 11.2, 12.0, 11.3 |
| 1,000 | **4,260, 4,821, 6,975** | **8,090, 720, 189** | 76, 123, 150 | 688, 82, 25 | 12.5, 12.6, 13.4 | 13.9, 11.8, 10.7 |

So 800 MB/s now holds, where 0.3.0 missed. But 0.3.0 wasn't tried between 400 and 800, and held 800 in one of our 3 s steps above, so **the gain in rate is far short of 2.5 times, and may be small.** Both fall over at about 1,000.
The longest gap at a kill was 29, 27 and 32 ms, against 34, 43 and 37. The figures of `lone` and `small` were lost to a slip in the command.

## What is left

On that Xeon, the chunkservers took 9.3 s/GB in `sustained` and the skeleton 3.0, so the ratio is still about three. The run was too short for segments to be recycled.

| Share of the chunkservers' CPU | % |
|---|---|
| Writing the log, three quarters of it in the kernel's allocation of tmpfs pages, which the skeleton's ring avoids | 16 |
| Sending and receiving, in the kernel | 23 |
| Parity, the sectors' checksums and the frames' | 8 |
| Copies: gathering a group, a follower's reply, and the first 64 KiB of a long append | 7 |
| The disk threads' other work, such as removing replicas | 7 |
| All the rest, in which no function has 2% | 39 |

A message still costs a boxed future and several small allocations, and a follower's request a task and three timers. Small records have the same flat profile, so doubling their rate needs a path that bypasses `rpc`'s routes, in the client as well.

## What a primary waited for in the large run

In [that run](where-the-time-went-before-guides.md) a primary took 15.9 ms, where an exchange and a durable write needed 4.7. We went through its machines' samples, in 1,734 windows of 5 s.

- Waiting for the slower of two exchanges explains 1.8 ms, going by their histogram.
- It isn't the hosts. The mean was 13.6 ms in the fifth of the windows with the least CPU stolen, and 16.4 in the fifth with the most.
- It hardly depends on the load: 13.9 ms at 110 records a second, and 15.7 at 860. From 68 to 126 MB/s, the disk was busy for a steady 39 to 43% of the time.
- Only small records wait for a batch in flight, and the driver had no pause. Syncs are spaced out only on a disk with 48 busy files, and 300 files on 144 servers should give fewer.

So we infer that commit groups ran back to back, and that an append waited for the one in flight and then for its own, on the slowest of three disks. The 0.3 ms was for overwriting a file, but that log was still growing.
A group in a new segment takes two durable writes, each of which changes metadata. On one virtual disk that took 2.3 times as long as one overwrite. That doesn't account for all 9 ms, and **nobody has timed the groups on such machines**.
That run's busiest servers took about 2,600 frames a second, so they would have had no turns.
