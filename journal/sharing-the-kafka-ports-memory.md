# Sharing the Kafka port's memory

**Chosen:** consumers that have caught up share one window on each partition. A backlog is read only for a fetch that is waiting, and whatever was read ahead is dropped as soon as memory is short.

## The problem

Each connection had its own reader for each partition. One that was behind reserved 7 MiB and kept it for a second, whether or not its consumer was fetching, so one token could read about twelve partitions at once.
One that had caught up reserved nothing. Unsent replies shared a budget with requests. So a slow group made another topic's consumer 30 s late, frozen consumers stopped a producer for 40 s, and one record of 900 kB to 2,000 consumers took 1.6 GB.

The common cause is that memory was held on behalf of a consumer, for as long as that consumer liked.

## The options

| Option, reasoned unless chosen | Outcome |
|---|---|
| More turns, or an account for each file | It moves the cliff. Enough slow consumers still hold every turn |
| A read for each fetch, with a cache of pages | Each megabyte would cost the leader three calls and a chunkserver a search, and no consumer would read through an election |
| Reserving before each read, inside the client | A follower's reply has no known size, and 2,000 consumers would still read one record 2,000 times |
| A shared window for each token | 2,000 tokens would again take 2,000 copies |
| **A shared window for each partition, and read-ahead that can be dropped** | Chosen |

A window reads under the token of the consumer that opened it. Every other consumer first has the cluster check its own token, and keeps asking for the end under that. If the window fails, those with other tokens read for themselves, so no token gets another's error.

A batch is charged once, for as long as any window or reply has it. Only a reply on a stalled connection can't be dropped, so that connection is closed if somebody waits.

The HTTP port had a third copy of the rule that a holder gets no more than is free. It now uses `rpc::MemoryBudget`, as the chunkserver, rpc and the Kafka port do.

## What was measured

`testing/interop/kafka-clients/go/crowd` runs franz-go's consumers on 1,000 topics, against the gateway of `tallyfs dev --coordinators 1 --servers 3`, with 300 records a second. A lag runs from the producer's send.
The cluster and the load shared three cores of a busy machine, with the data in memory, and `--memory` was 512 MiB. No delivery was missed or repeated, and every slow or late consumer got records.

| Caught up | Slow, frozen and far behind, each | p50 | p99 | The gateway's peak |
|---|---|---|---|---|
| 1,700 | 0 | 2.8 ms | 67 ms | 210 MiB |
| 1,970 | 10 | 23 to 33 ms | 274 to 635 ms, in three runs | 440 MiB |
| 1,700 | 100 | 0.4 to 0.7 s | 1.7 and 5.4 s | 439 MiB |

That missed the target of 100 ms beside stragglers, and led to [earned read-ahead](#earning-read-ahead).

| The case that showed the problem | Before | After |
|---|---|---|
| A fast consumer of 258 MB beside four slow ones | Nothing in 20 s | 0.6 s, as when alone |
| A caught-up consumer beside six slow groups on 256 partitions | 8 to 77 s late | 0.5 s late at most |
| One record of 900 kB to 2,000 consumers, with `--memory 256MiB` | 1,639 MiB | 164 MiB |
| A Produce to 200 topics while the coordinator is paused for 6 s | 6.1 s | 2.0 s, on a starved machine |
| Four reads of the last ten million records | 1,500 MiB | 97 MiB |
| A pool's largest batch, where records have grown | 471 MiB | 80 MiB |

## Earning read-ahead

The chunkservers' counters showed the cause: their disks read 20 to 26 GB while the gateway sent about 4. A slow consumer's fetch began 16 reads, was answered with the first, and had the rest dropped before it came back.

| Option | Outcome |
|---|---|
| Halving a connection's turns whenever its reads are dropped (c7ffd07e) | Not measured. Each new consumer would still waste 16 turns, and a single turn reads 3 to 4 MiB for a reply of 1 |
| Connections of their own for backlogs | They already have them: a follower's reads use another pool |
| **Unless memory is plentiful, read-ahead is earned by prompt fetches, and anybody else has about 1 MiB read for the fetch that waits** | Chosen. It costs a consumer that is over 100 ms away its read-ahead, while the gateway is short of memory |
| **Backlogs and long replies take turns on the threads, through the scheduler that the other nodes have** | Chosen, for consumers that read backlogs as fast as they can (`crowd -fast`) |

The first version gave a slow consumer one partition for each fetch, however little that held. It now gets as many as seem to fit in 1 MiB.

    go build -C testing/interop/kafka-clients/go -o /tmp/crowd ./crowd
    TMPDIR=/dev/shm testing/interop/kafka-clients/go/crowd/run target/release/tallyfs /tmp/crowd

**On an idle VM with 32 cores, that default load meets both targets,** which are a p99 of 100 ms, and a peak of a quarter over `--memory`, or 640 MiB. It has 1,700 consumers that have caught up, and 100 each that are slow, frozen and far behind.
The build was a3877f0f, without link-time optimisation. Every delivery came, and the stragglers read 121 MB/s. These are all three runs. No earlier build was run there, so they don't show what either change gains.

| p50 | p99 | The longest lag | The gateway's peak | Its CPU, in a run of 51 s |
|---|---|---|---|---|
| 1.7 ms | 7.6 ms | 29 ms | 392 MiB | 52 s |
| 1.9 ms | 5.9 ms | 22 ms | 358 MiB | 54 s |
| 1.7 ms | 5.7 ms | 32 ms | 384 MiB | 51 s |

**A gateway that is starved of CPU still misses the 100 ms.** These runs of the same load alternated, on five shared cores of a machine with 32 and a load of 45 to 130. They had the first version, in which memory was plentiful only below an eighth.
The disks' reads include searches and scrubbing. Other tests shared those cores in the second and third runs.

| Build | p50 | p99 | Read from disks, for each byte sent | The gateway's peak, with `--memory` of 512 MiB |
|---|---|---|---|---|
| With neither change | 22 ms, 4.9 s, 2.2 s | 2.5, 11.1 and 7.7 s | 6.6, 4.9, 5.2 | 457, 464, 427 MiB |
| With both | 8.5, 6.0 and 86 ms | 0.24, 5.8 and 0.48 s | 1.5, 1.8, 2.5 | 371, 399, 409 MiB |

In the second run with neither, 1,684 of 21,566 deliveries hadn't come 5 s after the last send. No run had a gap or a repeat.
The fall in reads can come only from earned read-ahead. What the turns on the threads gain by themselves hasn't been measured, nor has `-fast` been run.

## Two other uses of memory

- A search for the last N records kept a place for each. It now keeps at most 4,096, and otherwise reads the one chunk in which they begin twice.
- A pool sized a range by the file's average record. No count in the catalog can do better, since one chunk can hold both small and large records. So a worker that has read 80 MiB ends the range there, through the log.
  Giving the batch out in parts under one claim lost, since a part that had been committed would come again after a crash.
