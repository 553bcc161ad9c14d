# W1470: A group passed a moved partition in which it had yet to commit

## How it showed

An independent test of Kafka's groups had a group on `earliest` commit in one partition of a backlog, and then moved the topic. At level 4 the group went on in the next topic with no error, though it had committed nothing of the other partition. Release 0.4.0 stopped it, unless the next topic lacked that partition.

## Cause

The fix of [W1401](W1401-a-group-passed-a-moved-topic.md) left no offset in a partition that already had records at the group's first commit, since the group follows `auto.offset.reset` there. The model's group always began in an empty topic.

## Fix

A move leaves the partition's start wherever the group has no offset. Level 3 infers the same for a missing partition.

## Test

`a_group_that_has_yet_to_commit_in_one_partition_of_a_moved_backlog_is_stopped`, in `kafka_unread.rs`.

## Cost

A group on `latest` that has never committed in a partition with older records is stopped too, as on 0.4.0.
