# L1372: A directory's consumer skipped what retention took from a new file

**Found by** an independent test of directories and consumers.

**How it showed.** A file was made and trimmed between two runs. The second gave 4,050 of its 6,000 records, and exited 0.

**Cause.** The file got a new consumer, which begins at the oldest record that is kept.

**Fix, and its cost.** From level 4 the catalog makes a file's consumer at number 0 once the set has a ledger, so it is overtaken. `consumer list` and the metrics show that consumer before a worker has made it, for which they walk the set's directory. Below that, the worker refuses to make one on a new file that has been trimmed. A pool's worker first waits 5 s there, in case another is still in the first look.

**Test.** `a_new_file_that_is_trimmed_before_it_is_found_stops_every_reader`.
