# W814: A consumer at offset 0 skipped a trimmed file that replaced its topic

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A member on `latest` waited on an empty topic. A file whose first chunk had been trimmed was moved to that name, and the member got none of its records.

**Cause.** Offset 0 stood for the new file's record 0, which was gone, so the fetch got `OFFSET_OUT_OF_RANGE`.

**Fix.** It stands for the file's start, like any other offset below its range (K5).

**Cost.** Such a fetch asks the leader for the start.

**Test.** `a_consumer_at_zero_gets_all_of_a_trimmed_file_that_replaces_its_topic`.
