# H1381: A gateway's follower of a growing directory stalled, and starved appends

**Found by** an independent test of directories and consumers.

**How it showed.** At about 511 files it stopped taking up new ones, for good and in silence. Appends of 8 MB got 429.

**Cause.** A look failed if any new file had no memory, and was retried for ever. Only a look that succeeded freed memory.

**Fix, and its cost.** Later looks reserve nothing. A file is followed only if that leaves an eighth of `--memory` free, and is otherwise polled, every 1 to 10 s.

**Test.** `a_follower_polls_the_files_that_it_has_no_memory_to_follow`.
