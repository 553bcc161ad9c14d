# H1490: A directory's consumer stopped at a rotated file after `consumer give`

**Found by** an independent test of the directories' ledger.

**How it showed.** A file was rotated out, and the consumer was given to a new token with `consumer give` on its directory. Every run then failed with "that consumer belongs to another token", at a path that no longer existed, and `consumer rm` failed halfway. Release 0.4.0 went on, if it had finished the file.

**Cause.** `give` took only the files that are beneath the path now, but a worker also opens those that have left.

**Fix, and its cost.** `give` first passes on the consumers that the same owner has on files that have left the path. It asks about each such file that the cluster remembers. If that owner runs the same name on the directory where they now are, that run has to be given too.

**Test.** `a_consumer_that_is_given_to_another_token_takes_its_rotated_files_along`.
