# W422: A group skipped the first records of an added, empty or replaced partition

**Found by** an independent test with eight Kafka clients.

**How it showed.** Five clients on `latest` missed the first records of an added partition, and of one on which their group had just got the offset 0. librdkafka missed those of a replaced topic.

**Cause.** Each was told that it had no offset, or that its offset was out of range, and then asked for the end.

**Fix.** A group that has no offset is given the start in all three cases.

- From level 2, a group's consumer records the cluster's newest file. A partition whose id is above that of any of the group's consumers in the topic has been added since. Making consumers in `AddPartitions` would have missed partitions that a native append makes.
- The offset that is stored for an empty partition is also returned, once the primary has confirmed that it is empty.
- A gateway remembers each group's file for each partition. [W641](W641-a-topic-made-again-with-more-partitions.md) and [W642](W642-a-deleted-groups-name.md) mend that memory.

**Cost.** A listing of the group's offsets when a later partition has none.

**What is left.**

- A running member whose topic is replaced gets `OFFSET_OUT_OF_RANGE`, and resets to the true end without asking for its group's offset. Giving it the start as the end was tried, and caused [W640](W640-a-false-end-after-out-of-range.md). Serving its fetch from the new file's start would skip nothing, but a consumer on `none` would no longer get the error that the guide promises. The marked test is `a_consumer_that_resets_to_the_end_of_a_replaced_topic_skips_none_of_it`.
- Only a gateway's memory says that a topic was replaced. So a group skips if its gateway has restarted or changed since it last committed or fetched offsets, however long before the replacement. A fix would keep, in the catalog, the newest file at the first commit for each group and topic name. The marked test is `a_group_begins_at_the_start_of_a_replaced_topic_at_another_gateway`.
- A consumer from below level 2 records the newest file when it is first opened after finalizing, which may be after a partition was added. A fix would use the newest file at finalization. The marked test is `a_group_that_last_ran_before_finalizing_begins_at_the_start_of_an_added_partition`.
- A group also skips in a partition that is an older file moved into the topic, and where it has no offset in the topic (W423).

**Test.** `a_group_begins_at_the_start_only_of_a_partition_that_was_added_after_its_first_commit`, `a_groups_place_in_an_empty_partition_outlives_its_gateway` and `a_group_begins_at_the_start_of_a_topic_that_has_replaced_its_own`.
