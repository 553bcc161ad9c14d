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

## Two other uses of memory

- A search for the last N records kept a place for each. It now keeps at most 4,096, and otherwise reads the one chunk in which they begin twice.
- A pool sized a range by the file's average record. No count in the catalog can do better, since one chunk can hold both small and large records. So a worker that has read 80 MiB ends the range there, through the log.
  Giving the batch out in parts under one claim lost, since a part that had been committed would come again after a crash.
