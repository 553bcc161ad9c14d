# L1370: The guide's recipe for exactly-once output overwrote its archive after a rotation

**Found by** an independent test of consumers.

**How it showed.** The guide's `archiver` ran, its queue was rotated with `mv`, and it ran again. The archive had 1,000 of 2,000 records, and both runs exited 0.

**Cause.** The recipe named each output by the batch's first number, and a new file's numbers begin at 0. `TALLYFS_FILE_ID` was set only for a directory, so a careful user couldn't avoid it either.

**Fix.** `consume` always sets that variable, and the recipe uses it. A script that was copied from the old guide has to be changed, and the changelog says so.

**Test.** `test_output_that_is_named_by_file_and_number_survives_a_rotation`. The fix costs nothing.
