# W773: A consumer that a trim had overtaken showed a lag of 0

- **Found by** an independent test of the core.
- **How it showed.** A pool with an unfinished batch had `lag_records` 0, which is documented to mean that all is committed.
- **Cause.** The lag counts only the records that are left.
- **Fix.** It is at least 1 while the consumer is overtaken. The true count is gone with the chunks, and the numbers can't give it, since they may have leapt.
- **Cost.** None.
- **Test.** `a_wide_files_lag_counts_unnumbered_records_and_a_trim_overtakes_only_those_that_were_owed_it`.
