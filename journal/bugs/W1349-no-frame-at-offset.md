# W1349: A reader stopped with "the file has no frame at offset"

- **Found by** an independent check of clients' histories, and earlier after a restore.
- **How it showed.** `tail -f --allow-repeats` exited 1 at the second of two failovers. A reader that waited at a failover during a restore got the same words in place of `Lost`.
- **Cause.** The reader asked for the verdict on a frame that a second seal or the restore had taken since, and passed on the leader's refusal.
- **Fix.** At that refusal the reader locates the frame. If the file has been amended, or its chunk now ends before the frame, it starts again from its cursor.
- **Tests.** `a_reader_that_allows_repeats_goes_on_if_a_frame_is_cut_before_its_verdict_comes` and `a_reader_that_waits_for_a_verdict_is_told_of_a_restore_that_took_its_frame`.
- **Cost.** None.
