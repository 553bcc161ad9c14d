# H1491: A rename anywhere stopped a directory's new consumer at an old trim

**Found by** an independent test of the directories' ledger.

**How it showed.** Before the upgrade was finalized, beside 100 renames a second of another directory, 8 of 15 new consumers of a trimmed directory failed with "records that consumer hadn't committed have been trimmed". They went on failing until gaps were allowed.

**Cause.** A move later than the consumer's beginning was taken as a sign of an earlier run, after which every file is owed from number 0. The moves were listed after this run had made that beginning.

**Fix, and its cost.** Only a move from before the run asked for its place counts. That is one more call at each start below level 4. A first run that dies before it has opened any file still counts as a run there.

**Test.** `a_new_consumer_begins_at_the_oldest_records_though_other_files_are_moved_as_it_starts`.
