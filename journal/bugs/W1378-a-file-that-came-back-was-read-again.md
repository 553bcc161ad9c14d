# W1378: A file that was moved out and back was read again

**Found by** an independent test of directories and consumers.

**How it showed.** A follower and a cursor gave the file's records a second time, with no error.

**Cause.** Its place was forgotten when it left.

**Fix, and its cost.** [The ledger](../one-ledger-for-a-directory.md) keeps the places of the last 256 files that left, and the range of the ids that it has dropped. A file in that range stops the read with `ForgottenPlace`. Until the upgrade is finalized, a saved cursor has neither that range nor the places of removed files, so such a file still comes again. S3's keys have the path in them, so there a renamed file is always new objects.

**Test.** `a_cursor_stays_small_and_stops_at_a_file_that_comes_back_after_its_place_has_gone`.
