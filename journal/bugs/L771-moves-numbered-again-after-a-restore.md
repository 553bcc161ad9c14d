# L771: After a restore, a Spark stream skipped a file that was written and archived later

- **Found by** an independent test of the clients and connectors.
- **How it showed.** Of two files that came and went between two triggers, the stream gave only the second, with no error.
- **Cause.** The numbers that [L240](L240-a-stream-never-saw-a-passing-file.md)'s fix gives to moves were used again after a restore, and the checkpoint had already passed them.
- **Fix.** They leap with the log's index when a loss is accepted. Each move records where the one before it ended, so that the leap isn't taken for forgotten moves.
- **Cost.** A few bytes for each move.
- **Test.** `test_a_stream_has_the_files_that_came_and_went_after_a_restore`.
