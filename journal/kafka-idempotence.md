# Kafka's idempotence

**Chosen:** a gateway asks the leader what a producer has stored, and appends the rest within one lease. The rules are K1 to K4 in [the protocol](../docs/protocol.md#kafkas-producers).

## The problem

Java's, franz-go's and kafka-python's producers are idempotent by default, and retry a batch through whichever gateway they reach. Our native answer to a retry is to store it again and have readers drop the copy.
The acknowledgement then names the second copy while readers get the first, which a Kafka user would see as a wrong offset.

## The options

| Option | Outcome |
|---|---|
| Store again, and mark as resent | Wrong offsets, and a hole in the numbers at each failover |
| Check each batch's sequence in the coordinator's log, as numbered HTTP batches do (S23) | Not built. It puts a Raft entry on every append |
| The gateway searches the holders' lists, and asks the leader to fold them once a minute | The first design. It has the search twice, and a token that may only append would need to list chunks and other tokens' writers |
| The leader searches for one producer at a time, and folds by itself | **Chosen.** There is one search, and it is off the append path. Each producer costs the leader three calls for each lease that it uses |

A model of K2 and K3 came first, with two gateways, three batches and three leases. It held in all its 24,762 states, and four breaches each failed.

## What changed from the first design

- **The epoch is in the sequence number, and not hashed into the writer's id.** With a hash, a late batch of an old epoch could be stored after the new epoch's. Now S8 fences it, at no cost.
- **The catalog keeps five batches of each producer, and not only its next sequence number.** A retry then gets its offset however soon its chunk was folded, so a busy file can be folded every 16 chunks. Waiting a minute would have left 1,000 chunks to search at 1 GB/s.
- **The catalog lists unfolded chunks, and has no cursor.** Every change to a row passes through one function, so wide files, second seals and reopened seals need no cases of their own.
- **A trim folds first.** Otherwise retention by size could take a quiet producer's last batch, and its next one would be refused.
- **A holder keeps a chunk's last 4,096 batches, besides five for each writer.** Five alone can't answer for a prefix, since all five may be beyond the commit mark. A client that isn't idempotent also has far more than five in flight.

## Wrong guesses

The design said that Kafka's producers store no duplicates, and that readers therefore need no change. That is wrong in two cases, which the model lacked. Both gave a native reader in offset order a record twice.

1. **A reopened seal.** After a power cut, two disks seal the lease without a batch that only the third has. The producer's retry is stored, and the third disk then brings the first copy back. A scripted story read `abcbcd`.
   The late disk now names the Kafka producers among its frames, and readers mark those producers' later copies as resent.
2. **A second seal.** A reader takes a batch from a provisional chunk, a second seal cuts it, and the retry is stored. Two of the first hundred seeds with Kafka producers showed it. The duplicate filter now checks Kafka's frames against what it remembers.

## An abandoned request after a trim

In seed 700728 a client left a request at one gateway, and had that batch and five more records stored through another. A trim then took them before they could be folded, so the producer was forgotten (K4). The first gateway took its stale batch for a new producer's first, and stored it again.

In a file that may have forgotten a producer, a gateway now drops an idempotent batch whose connection has closed. That costs nothing, since a client resends whatever it still needs. It doesn't help a gateway that never sees the close, which stays within K4's stated limit.
Refusing each unknown producer's first batch once would cover that too, but would cost every new producer of an old file a retry and a warning.

## Speed

[The figures](performance-during-0.2.0.md#kafkas-own-tools) come from one set of three rounds. The VM's CPUs waited 2 to 6 s for their host in each run of the first round, and 300 to 650 s in the others. By the first round:

| Goal | Outcome |
|---|---|
| Three times Kafka with a sync for each write | Met on default settings, at 16 times. Missed with large batches, at 1.7 times |
| No less than Kafka with no sync, within a p99 of 50 ms | Missed, at 344 MB/s against 561. Only large batches were tried |
| 70% of the native client | Missed, at 52 to 57% |
| Consuming no slower than from Kafka | Met on default batches. Missed on large ones, at 53% |
| A stall of under 0.5 s | Met in all three rounds |

The misses were profiled later, on a machine that was too busy for rates, with 1 GB in batches of 256 KiB.

**Producing.** The gateway used 1.3 CPU seconds for each GB, and the chunkservers 7 to 9. They wrote 3.6 GB to their disk. No function took over 11% of the gateway's time, so nothing was changed.
One pair of runs on one cluster gave about 216 MB/s through the port and 276 natively. The published step ran just after a topic's deletion, while the native client had a fresh cluster, so run `--steps large` by itself.

**Consuming.** Java's consumer fetched about 12 MB at a time, and the gateway copied each reply twice before its first byte left. It now copies each batch once while reading ahead, and sends those buffers.
Sending slices of the reads' own buffers would save that copy too, but a slow consumer could then hold far more memory than it is charged for. These are three alternating runs of release builds:

| | Before | After |
|---|---|---|
| The median wait for a reply's first byte, with its records ready, ms | 9.4, 9.8, 10.2 | 4.2, 3.9, 4.5 |
| The gateway's CPU seconds for each GB | 1.23, 1.09, 1.29 | 1.02, 1.07, 1.13 |
| ConsumerPerformance, in MB/s, which mostly shows the machine's other load | 143, 203, 301 | 337, 282, 315 |

Kafka also answers from the page cache, while our chunkservers read every byte from the disk.

A seal's finalizing usually waits 100 ms, to leave the disks to the next lease's writers. A file with Kafka producers skips that wait, since they are waiting for the seal. Its gain wasn't measured by itself.

## Repeating it

    cargo test --workspace --test stories kafka_
    cargo xtask sim replay 3    # seeds that leave 3 when divided by 5 have Kafka producers

## What 640 seeds with Kafka's producers found

- **Seed 28.** A trim passed a provisional chunk that a snapshot held. Its lease then counted as settled, but the search skipped the chunk for being provisional, and so found none of a producer's batches. The producer's next batch was refused, and a retry of its first would have been stored twice. The search now includes held chunks.
- **Seed 363.** A trim dropped a skipped lease before its seal, with a batch that had been committed but never numbered. The retry was stored again, which is the stated limit for a producer that a trim has made the cluster forget. But the catalog didn't record that it had forgotten, so a later batch would have got the wrong error. It now does.
- **Seeds 458 and 2638.** A gateway refused a batch for good, as if the upgrade weren't finalized. Any coordinator answers `GetLevel` with its own level, so a low answer is now checked with the leader.
