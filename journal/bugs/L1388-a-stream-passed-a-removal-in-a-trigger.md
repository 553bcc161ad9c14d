# L1388: A Spark stream passed a file that was removed during a trigger

**Found by** an independent test of the Spark source.

**How it showed.** Five of 300 removals of files with unread records were passed in silence.

**Cause.** The file was listed, and so wasn't judged. It was dropped when it didn't answer, and the batch saved a move beyond its removal, which later triggers took for a gap that had been allowed.

**Fix.** A file is judged unless it answers after the departures have been listed. That costs nothing.

**Test.** `test_a_stream_fails_at_a_file_that_is_removed_unread_just_after_it_was_listed`.
