# W422: A group skipped the first records of an added, empty or replaced partition

**Found by** an independent test with eight Kafka clients.

**How it showed.** Five clients on `latest` missed the first records of an added partition, and of one on which their group had just got the offset 0. librdkafka missed those of a replaced topic.

**Cause.** Each was told that it had no offset, or that its offset was out of range, and then asked for the end.

**Fix.** Two rules replace every special case.

- An offset below a file's range stands for the file's start, in a fetch as it did in a commit (K5). This holds at every level.
- From level 2, the catalog notes a topic's partitions when a group first has an offset under its name. The group is given the start of any other file there (K7).
  Finalizing makes the notes of the groups that exist, and a file that is moved makes those of its groups under its new name.

The offset that is stored for an empty partition is also returned, once the primary has confirmed that it is empty.

**The first fix** compared file ids with the cluster's newest at the group's first commit, and kept replaced topics in a gateway's memory. An independent test found five faults in it, among them [W640](W640-a-false-end-after-out-of-range.md), [W641](W641-a-topic-made-again-with-more-partitions.md) and [W642](W642-a-deleted-groups-name.md).
It also missed a running member, a restarted gateway, a group from before finalizing, an older file that was moved in, and a consumer that uses `assign`.

**Other options.** Making every group's consumers when a partition appears puts unbounded work in one log entry, and shows lag for groups that are long dead.
One note for a whole group would give it the backlog of any younger topic that it later subscribes to.
Keeping `OFFSET_OUT_OF_RANGE` for a consumer that hadn't finished the old file would still skip in any rotation under load.

**Cost.** A consumer on `none` gets no error when its topic is replaced, so only the leap in its offsets says that it may not have finished the old one. Kafka gives that error only while the new topic is the shorter.
The notes take up to 64 MiB of the catalog, and finalizing visits every consumer. A partition with no offset costs one more call to the leader, and DeleteGroups a log entry.
Until the upgrade is finalized, a group that asks for its offset in a replaced topic is reset, as in 0.2.0.

**Test.** The stories in `kafka_new_partitions.rs`, `a_consumer_whose_topic_is_replaced_gets_all_of_the_new_one` and `a_groups_place_in_an_empty_partition_outlives_its_gateway`.

## An empty partition that can't be reached

An independent reading saw that a member's whole OffsetFetch waits, and then gets an error that clients retry, while one partition's end can't be confirmed.
That takes a partition where the group has no offset, the catalog has no record, and a lease has lost its servers. We left it so. Only those servers know whether the partition is empty: "no offset" would bring this bug back, and the start could give a new group old records.
