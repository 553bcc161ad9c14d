# W271: A resumed reader repeated a Kafka batch that its cursor listed as delivered

## How it showed

In seed 2073 a follower got a Kafka producer's first three records from an open lease, and was resumed from its cursor. After a failover and a trim, it got all three again.

## Cause

The trim took the first copies before their chunk could be folded, so the producer was forgotten, and its retries were stored again (K4). A Kafka batch is never marked as resent.
The duplicate filter checked such a batch against what this reader had seen, and against the cursor's provisional deliveries, but not against the cursor's recent writers.
So a reader that had kept running dropped the second copy, and one that had been resumed didn't.

## Fix

The filter checks the cursor's recent writers too. That is a search of a short list for each Kafka batch, and makes no call.

## Test

`a_resumed_reader_drops_a_batch_that_a_forgotten_producer_stored_again` fails without the fix.

## What is left

The batch is still stored twice, which is a [stated limit](../../docs/guide/kafka.md#limits). A Kafka consumer can get both copies, and so can a reader whose cursor no longer lists the producer.
The simulator excuses no native reader's repeat, so a seed that meets that case will fail.

## Not forgetting

An independent reading of the journal found three ways to be forgotten while a retry is still due.

- **A crowd.** A holder's list forgot producers beyond 16,384 in a chunk. A primary now pads its chunk at that count, so every list is whole. Scanning the chunk for each forgotten producer would have cost thousands of scans after a failover. The cost is shorter chunks under such a crowd. `a_chunk_takes_no_more_kafka_producers_than_a_holder_can_list` fails without it.
- **A trim of a chunk that isn't folded** now [waits](L221-each-trim-had-its-own-guards.md), from level 2.
- **A trim of a lease that can't be sealed** waits too, from level 2, until the lease is sealed or all three of its disks have been forgotten. A lease of a lost history is exempt, since a trim may be the only way past it.
  The cost is that such a trim of a file with Kafka producers fails until then. `a_retry_is_not_stored_again_after_a_trim_of_an_unsealed_lease` fails without it.

So at level 2 a trim forgets a producer only with a loss that an operator has accepted. That also closes BW3, in which an abandoned request whose close the gateway never saw was stored again after such a trim. The limit under "What is left" remains for level 1, and for those losses.

## Outcome in 0.4.0

Level 1 no longer runs, and a crowd no longer makes the cluster forget a producer (BW2). What is left is Kafka's own expiry, and a loss that an operator has accepted. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).
