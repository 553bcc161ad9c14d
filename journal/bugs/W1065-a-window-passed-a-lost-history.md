# W1065: A window of time passed a lost history with no error

- **Found by** [an hour on real processes](../an-hour-of-breaking.md). Jobs read adjacent windows while a backup was restored. Every follower, cursor and consumer stopped with `Lost` or `Leapt`, but the jobs went on without 850 of one writer's records. A window that had given 613 records gave 462 when it was read again.
- **Cause.** A reader by offset hears of a lost history only if it or its cursor dates from before `accept-loss`. A window has no cursor, so it counted as a new reader, though it goes on from the window before it. [W600](W600-a-window-passed-a-given-up-record.md) mended this only for reads by number, and only if the file had a later record.
- **Fix.** Every read between two times asks `history_lost_between`, as do its splits. It fails with `Lost` if the loss was accepted after its start, unless a frame from its stop or later is stored before the loss.
- **Cost.** The catalog doesn't know when a lost history began. So a file that was idle at the backup fails for every window from its last lease's end until `accept-loss`. A read with only `--since` is still a new reader.
- **A twin.** A program that resumed from its last offset plus one went from a writer's record 92 to its record 320, for the same reason. A read from an offset above 0 now fails if it would cross a lost history, as a read by number does. An offset doesn't say whether its reader has been told, so that lasts until the reader is beyond the loss. `--seek` makes it a new reader.
- **Tests.** `each_window_that_may_have_had_records_of_a_lost_history_fails` and `a_read_that_resumes_from_an_offset_is_told_of_a_lost_history_that_it_would_cross`.
