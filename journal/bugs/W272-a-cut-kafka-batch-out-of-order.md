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

## Among a crowd of writers

A cursor lists the provisional deliveries of as few as 512 writers, and the check missed a producer that had been evicted from those. Its retry could come twice as well as late, and so could any retry for a reader that resumed from a bare offset in the cut.

A running reader now also checks its table of writers, which is far larger. A resumed one asks the catalog whether its cursor's unlisted deliveries were cut, once for each lease in which it meets Kafka's batches.
If so, it stops with `MayRepeat` at a batch of any producer that it can't vouch for. A look-back would have taken every trim for such a cut.

The cost is that look-up, and that such a cursor also stops at new producers until the cut is trimmed.
The tests are `a_kafka_batch_that_was_cut_never_follows_a_later_one_among_a_crowd_of_writers`, and the end of `a_batch_that_a_second_seal_cuts_is_stored_again_and_read_once`.

## What is left

The catalog knows cuts only from level 2, and until they are trimmed. The check also misses a forgotten producer's second copy (K4), if the first was before the reader's start and the later records weren't provisional.

## Outcome

Fixed in 0.4.0. No reader is given a frame that a seal can cut, so a cut batch is seen only in its retry, in order. See [readers keep only a position](../readers-keep-only-a-position.md).
