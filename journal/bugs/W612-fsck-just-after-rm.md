# W612: `fsck` reported damage just after `rm`

- **Found by** an independent test of the core's fixes.
- **How it showed.** For about 100 ms after the `rm` of an open file, `fsck` exited 3 with "the replica is at version 1, and the chunk at 2".
- **Cause.** A seal is committed before its holders hear of it, and `fsck` believed an old version at once. Any seal could show that, and a removal made it likely.
- **Fix.** A chunk with an old version is checked again for as long as `fsck` waits for any other seal, which is 3 s.
- **Cost.** A replica that really is stale takes up to 3 s longer to report, once in a run.
- **Tests.** `fsck_finds_no_problem_just_after_an_open_file_is_removed` and `an_old_version_is_believed_only_once_the_seal_has_had_its_time`.
