# W272: A Kafka batch that a second seal had cut came after a later one

## How it showed

In seed 902748 a reader began near the end of a file, in a provisional chunk, and got a Kafka producer's records 30 to 38. After it was resumed from its cursor, it got record 27.

## Cause

A second seal cut records 27 to 38, and the producer's retries were stored again (K3). The cursor listed 30 to 38 as delivered, but 27 to 29 had been before the reader's start.
The duplicate filter judged the order only of records that are marked as resent, which a Kafka batch never is. The fix of W271 doesn't cover this.

## Fix

A Kafka batch that isn't a known duplicate is late if a later record of its producer was delivered from a provisional chunk. The reader stops with `OutOfOrder`, as it does for a native record (S16), unless it allows repeats.
The check is one lookup in memory, and changes no format.

## Test

`a_kafka_batch_that_was_cut_before_the_readers_start_never_follows_a_later_one` fails without the fix.

## What is left

A cursor remembers the provisional deliveries of at least 512 writers (K3), and the check misses a producer that has been evicted from those.
It also misses a forgotten producer's second copy (K4), if the first was before the reader's start and the later records weren't provisional.

The first of those is open, and `a_kafka_batch_that_was_cut_never_follows_a_later_one_among_a_crowd_of_writers` is marked. A fix must have Kafka's batches start a look-back for the evicted runs' last offsets, as resent records do.
