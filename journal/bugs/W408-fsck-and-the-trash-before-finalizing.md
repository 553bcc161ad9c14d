# W408: before finalizing, `fsck` passed over the trash

- **Found by** an independent test of the operator's tools.
- **How it showed.** It said "Clean" while a file in the trash had no copy within reach.
- **Cause.** The fix of W332 needs a request of level 2.
- **Fix.** Below that level, if the trash has something at or beneath the path, `fsck` fails while the leader counts any chunk as unavailable.
- **Cost.** That chunk may be elsewhere in the cluster, as the message allows.
- **Test.** `fsck_fails_for_chunks_of_the_trash_that_are_out_of_reach_before_finalizing`.

## What is left

Until then `fsck` doesn't read the trash, so only scrubbing finds its rot.
