# H1493: Finished files that had been rotated out held up a directory's consumer

**Found by** an independent test of the directories' ledger.

**How it showed.** After 60 quick rotations on a busy machine, following consumers and pools were up to 9 s behind, where those of 0.4.0 were 1 s behind. After 200 rotations of wide files they took 35 s to catch up. Nothing was lost.

**Cause.** A rotated file keeps its lease for up to ten minutes. Each poll of such a file, and each start, opened and read it, in the one turn at a time that live files wait for too.

**Fix, and its cost.** From level 4 a consumer first compares the file's end with its place, for many files at once, and reads it only if they differ. Below that it still opens them, since that is how [a replaced worker](W1494-a-replaced-worker-missed-its-successor.md) may learn of its successor.

**Test.** `a_consumer_does_not_open_a_rotated_file_that_has_a_lease_and_nothing_new`.
