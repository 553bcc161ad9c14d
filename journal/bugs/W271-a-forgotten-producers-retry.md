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
