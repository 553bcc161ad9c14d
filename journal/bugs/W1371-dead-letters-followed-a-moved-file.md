# W1371: Dead letters went to a file that had been moved aside

**Found by** an independent test of consumers.

**How it showed.** An operator moved `/dead/jobs` aside and replayed it. The next bad record was said to be in `/dead/jobs`, but was in the moved file, which the operator was about to remove.

**Cause.** `consume` opened one appender for good, and an appender goes with its file.

**Fix.** Each dead letter opens the path, and makes the file if it is missing.

**Test.** `test_each_dead_letter_goes_to_the_file_that_has_the_path_then`.

**Cost.** A dead letter takes two more calls to the leader.
