# W815: A returned file is replayed if another topic had its name meanwhile

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A running member had committed all of a file. The file was moved away, an empty topic had its name for 8 s, and the file was moved back. The member got every record again.

**Cause.** A fetch moves the member into the other topic's range of offsets, and that range later stands for the returned file's start (K5). A fetch names no group, so its offset is all that the gateway knows.

**Fix.** Each connection remembers the last offset that it fetched in each of a name's files, until it steps back. An offset of the other topic then stands for the place where that connection left the returned file. A commit of such an offset, which used to move the group to the start, now leaves it where it is.

Sending no marker for an empty file was the other idea. It covers only that case, and a program that reads to the end would wait.

**Cost.** About 150 bytes for each partition that a connection reads, for up to 4,096 of them. Consumers that share a connection and fetch the very same offsets of the other topic count as one.

**Test.** `a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name` and `a_commit_in_the_file_that_had_the_name_meanwhile_leaves_a_returned_files_offset_alone`.

## What is left

A consumer that has reconnected since it left the file still reads it again. No gateway can do better. Its fetch has the same bytes as that of a consumer which began in the other topic and has had none of the file, so any answer that spares the first would skip records for the second. `a_consumer_that_reconnects_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name` is the marked test.

## The outcome

It is a loud error in 0.4.0. The consumer is stopped on any connection, its group's place in the file is kept, and connections remember nothing. See [the journal](../topics-that-end.md).
