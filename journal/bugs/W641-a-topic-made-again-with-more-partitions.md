# W641: A group skipped the extra partitions of a topic that was made again

**Found by** an independent test of the fix for [W422](W422-a-group-skipped-a-new-partitions-start.md).

**How it showed.** A topic of one partition was made again with three. A group on `latest` missed the first records of the last two.

**Cause.** Those had no earlier file to differ from, and the group's consumers in the new topic were all newer than they were.

**Fix.** A gateway remembers a topic's newest file when it first sees a group with an offset there. Any newer file has joined the topic since.

**Cost.** One more entry for each group and topic, in a table whose bound is unchanged. W422's open cases apply here too.

**Test.** `a_group_begins_at_the_start_of_every_partition_of_a_wider_topic_that_has_replaced_its_own`.

A note in the catalog has since replaced the gateway's memory. W422 describes it.
