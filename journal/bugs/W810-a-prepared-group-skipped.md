# W810: A group that a seek had prepared skipped an added partition's records

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A group's offset was set with `consumer seek --create`, and a partition was then added and written. A member on `latest` got none of those records.

**Cause.** The fix of [X40](X40-an-ownerless-consumer.md) had the seek make a plain consumer, so the catalog didn't note the topic's partitions (K7).

**Fix.** From level 2 the seek makes it as a group's offset, as it did before.

**Cost.** Each consumer that a seek makes takes a note, even if no Kafka group runs it.

**Test.** `a_group_that_a_seek_has_prepared_begins_at_the_start_of_an_added_partition`.

**What is left.** A consumer that a native reader made, or a seek before finalizing, gets its note only when a group first opens it at level 2. Noting every native consumer could crowd the groups out of the table.
