# W810: A group that a seek had prepared skipped an added partition's records

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A group's offset was set with `consumer seek --create`, and a partition was then added and written. A member on `latest` got none of those records.

**Cause.** The fix of [X40](X40-an-ownerless-consumer.md) had the seek make a plain consumer, so the catalog didn't note the topic's partitions (K7).

**Fix.** From level 2 the seek makes it as a group's offset, as it did before.

**Cost.** Each consumer that a seek makes takes a note, even if no Kafka group runs it.

**Test.** `a_group_that_a_seek_has_prepared_begins_at_the_start_of_an_added_partition`.

## Consumers that native readers made

Those, and the ones that a seek had made before finalizing, got a note only when a group first opened them. Any consumer now gets one if its file is named by a number or has been served to Kafka's clients. That happens when it is made, when its file is first served under a name, and at finalizing. These notes count as their owner's oldest, so they are dropped before those of groups that have run.

It costs about 300 bytes of the catalog for each note, within the table's 64 MiB. The tests are `a_group_whose_consumer_a_native_reader_made_begins_at_the_start_of_an_added_partition` and `a_group_begins_at_the_start_of_a_partition_that_a_native_writer_added_after_its_consumer`.

## What is left

A partition that was itself added before finalizing is in the note, so the group follows `auto.offset.reset` there, as on Kafka. Level 1 is frozen, and stores a file's creation as a time and a consumer's as a log index, so nothing says which came first. Calling every such partition new would replay old records to groups that chose `latest`. `a_group_begins_at_the_start_of_a_partition_that_was_added_before_finalizing` is the marked test.

The same holds if a lone file that no gateway has ever served is replaced, or is moved by hand into a directory of partitions. Noting those would fill the table in clusters that never use Kafka's port.

## The outcome

What was left is Kafka's own behaviour, which the promises state. See [the journal](../topics-that-end.md).
