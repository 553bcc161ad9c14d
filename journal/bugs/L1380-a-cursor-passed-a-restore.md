# L1380: A directory's cursor passed a restore if the directory had been empty

**Found by** an independent test of directories and consumers.

**How it showed.** A file that was acknowledged after the backup was lost, and the next run exited 0 with no warning.

**Cause.** Only each file's own cursor knew of a loss, and a mark from the lost history was accepted.

**Fix, and its cost.** The catalog reports its remembered moves as beginning at the restore. So every older mark stops with `ForgottenMoves`, in clients of 0.4.0 too. That also stops a Spark stream, which had passed a restore if all its files were younger than the backup.

**Test.** `a_restore_stops_every_reader_of_a_directory_that_was_empty`.
