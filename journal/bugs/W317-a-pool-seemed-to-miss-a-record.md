# W317: The simulator reported that a pool had missed a record

## How it showed

A sweep of new seeds on 1542b66d failed at 2031000263: "consumer pool of file 3 missed record 0 of writer 60b6c128af0f5678, at offset 73346720".

## Cause

The checker was wrong. A trace of that seed shows:

1. At 12.9 s the primary of lease 3-14 stored the record at offset 36684743. Neither secondary answered that batch, and the seal kept it.
2. The writer resent it, and it was acknowledged at offset 73346720, as number 257.
3. At 17.2 s the worker with numbers 257 and 258 looked back, found the first copy, and dropped the second. The first copy's range, 207 to 256, was unfinished.
4. By 20.6 s a trim had taken the first copy. The pool's workers got `Overtaken` for that range, and one then passed it with gaps allowed.

So the pool was told that it had lost uncommitted records to a trim, and this was one. `was_left_to_a_trimmed_range` allows exactly that, but it sought the first copy only among the batches that a secondary had answered.

## Fix

The checker also learns a chunk's bytes from the reads that servers answer. Its conditions are unchanged.

## Test

`a_pool_that_dropped_a_resend_is_told_when_a_trim_takes_the_first_copy_from_an_unfinished_batch` failed with the seed's words before the change.

## Cost

None.
