# W842: A numbered batch was stored twice if its retry spanned a give-up of another frame

- **Found by** a review of what the journal admitted, as a cost of [W18](W18-a-repeat-of-a-lost-batch.md).
- **How it showed.** In a test of the catalog, a batch was acknowledged, a later frame was given up on, and the batch's next claim was told to send it under a new writer.
- **Cause.** A give-up raised one count of losses for the whole file.
- **Fix.** A give-up's voids lie between its offset and the end of that chunk. From level 2, every acknowledged batch with no record there stays stored. A seal that ends early already marks the batches that it cuts off.
- **Test.** `a_give_up_has_a_batch_sent_again_only_if_its_void_can_reach_the_batch` failed without the fix.
- **Cost.** A give-up visits the file's batches of the last ten minutes. Level 2 applies that entry differently, and nothing new is stored.

## What is left

A batch is still stored again if it follows the lost frame in the same chunk, if its offsets were reported only after the give-up, if the frame was a late disk's, or if it is younger than a restored backup.
The marked test is `a_batch_that_survives_a_restore_is_not_sent_again`.

An error that says "unknown" was weighed, and not built. A restored catalog has never heard of the batch, so a retry is the same request in the same state as a new batch, and every new batch would have to get the error too.
After a give-up the catalog could give it. But a shipper has only two responses to an error: it retries, which stores the batch twice when its claim expires, or it drops the batch, whose only copy may be the void.

## The outcome

Both halves were closed at level 3, by [windows for resends](../windows-for-resends.md#numbered-batches). A retry across a give-up searches for its frames, and appends only those that are gone. A retry across a restore gets a final 409.
