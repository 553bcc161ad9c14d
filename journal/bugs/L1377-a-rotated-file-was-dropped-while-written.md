# L1377: A follower dropped a rotated file that was still being written

**Found by** an independent test of directories and consumers.

**How it showed.** A running `append` went with its file to `app.log.1`. A follower of `*.log` gave 31 of its 61 records.

**Cause.** A file that had left was read to its end once, and forgotten.

**Fix, and its cost.** In [the ledger](../one-ledger-for-a-directory.md) it remains a member until it has no lease and 256 others have left. It is polled meanwhile, so its late records come a second to a minute after they are written.

**Test.** `a_file_that_has_left_is_read_while_it_is_written_and_goes_on_from_its_place_if_it_comes_back`.
