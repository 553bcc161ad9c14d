# W815: A returned file is replayed if another topic had its name meanwhile

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A running member had committed all of a file. The file was moved away, an empty topic had its name for 8 s, and the file was moved back. The member got every record again.

**Cause.** A fetch moves the member into the other topic's range of offsets, and that range later stands for the returned file's start (K5). A fetch names no group, so its offset is all that the gateway knows.

**Fix.** There is none yet, and none has been tried. Sending no marker for a file that has never had a record would cover the empty case. But a consumer's position would then stay about 10¹² below an empty topic's end, and a program that reads to the end would wait.

**Test.** `a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name`, which is expected to fail.
