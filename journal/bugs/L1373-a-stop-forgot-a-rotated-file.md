# L1373: A cursor with `--until` forgot the rest of a rotated file

**Found by** an independent test of directories and consumers.

**How it showed.** A nightly job with `--cursor` and `--until` never got the 1,000 records between midnight and the rotation.

**Cause.** A file that had left was forgotten when its reader ended, though that was at the stop.

**Fix, and its cost.** Only [the ledger](../one-ledger-for-a-directory.md) closes an account, and only once it has dealt with the file's end number.

**Test.** `a_stop_at_a_time_only_postpones_the_rest_of_a_file_that_has_left`.
