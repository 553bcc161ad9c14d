# L1379: A directory's consumer skipped a rotated file once its token had been replaced

**Found by** an independent test of directories and consumers.

**How it showed.** A token was revoked, a file was rotated, and a new token ran the consumer. It exited 0 without that file.

**Cause.** The place among the moves was keyed by token, so the new one began in the present.

**Fix, and its cost.** From level 4 the set has one consumer with an owner, which `consumer give` passes on. Below that, and when such a consumer is first made, the leader answers with the earliest beginning that any token has.

**Test.** `a_token_that_replaces_another_is_owed_the_same_files`.
