# W1471: A consumer that uses `assign` lifts its group's stop

## How it showed

An independent test of Kafka's groups moved a topic while its group was behind in partition 1, and let a producer make the next topic with one partition. A running librdkafka consumer that had `assign`ed partition 0 went on and committed. Neither it nor a later member was told of the unread records. Release 0.4.0 did the same.

## Cause

Any commit with no generation counts as an administrator's reset, which takes the group past the partitions that are gone.

## The fix to try

While a group is stopped, take such a commit only from a connection that has described the group, as Kafka's tool does. Scripts that alter offsets would have to do so too.

## Test

`a_running_consumer_that_is_no_member_does_not_lift_the_stop_for_a_missing_partition`, in `kafka_unread.rs`, is expected to fail.
