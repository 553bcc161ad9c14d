# W1382: A replaced consumer of a directory took its name back

**Found by** an independent test of directories and consumers.

**How it showed.** At the next new file, the new process exited as fenced, and the old one went on.

**Cause.** Each file had its own epoch, which whoever opened it last raised.

**Fix, and its cost.** From level 4 a file's consumer is opened under the set's epoch, and each look checks that. Below that, each look checks the file that the worker last opened, which leaves a short race. Either costs a call a second.

**Test.** `a_replaced_worker_stops_and_leaves_new_files_to_its_successor`.
