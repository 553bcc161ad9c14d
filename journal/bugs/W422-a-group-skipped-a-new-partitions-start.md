# W422: A group skipped the first records of an added, empty or replaced partition

**Found by** an independent test with eight Kafka clients.

**How it showed.** Five clients on `latest` missed the first records of an added partition, and of one on which their group had just got the offset 0. librdkafka missed those of a replaced topic.

**Cause.** Each was told that it had no offset, or that its offset was out of range, and then asked for the end.

**Fix.** A group that has no offset is given the start in all three cases.

- From level 2, a group's consumer records the cluster's newest file. A partition whose id is above that of any of the group's consumers in the topic has been added since. Making consumers in `AddPartitions` would have missed partitions that a native append makes.
- The offset that is stored for an empty partition is also returned, once the primary has confirmed that it is empty.
- A gateway remembers each group's file for each partition. A fetch in a replaced file is still out of range, so that a consumer which wants to be told is, but the next end that its connection asks for is the new file's start.

**Cost.** A listing of the group's offsets when a later partition has none. One ListOffsets after such an error gives an old end.

**What is left.** A partition that is an older file moved into the topic, a group that has no offset in the topic (W423), and a topic that is replaced while its group changes gateway and rebalances.

**Test.** `a_group_begins_at_the_start_only_of_a_partition_that_was_added_after_its_first_commit`, `a_groups_place_in_an_empty_partition_outlives_its_gateway`, `a_group_begins_at_the_start_of_a_topic_that_has_replaced_its_own` and `a_consumer_that_resets_to_the_end_of_a_replaced_topic_skips_none_of_it`.
