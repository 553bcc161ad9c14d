# W612: `fsck` reports damage just after `rm` (open)

- **Found by** an independent test of the core's fixes.
- **How it showed.** For about 100 ms after the `rm` of an open file, `fsck` exited 3 with "the replica is at version 1, and the chunk at 2".
- **Cause,** by reading. `replica_fault` compares versions before the holders have heard of the seal, and `FileChecks` believes that fault at once.
- **What is left.** No fix has been tried, and there is no test. An older version should be checked again for up to `SEAL_TIMEOUT`.
