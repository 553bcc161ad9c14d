# W1400: A group was told that it had no offset just after its topic was made again

## How it showed

An independent test of the Kafka port deleted a topic, made it again and started its group within a second. OffsetFetch gave -1, and the consumer skipped the new records. After a `mv`, Sarama got its old offset and reset in silence.

## Cause

The gateway asked about the file in its cache, and turned the leader's `Removed` into "no offset".

## Fix

OffsetFetch and OffsetDelete look the topic up afresh, and the leader answers by the topic's name. No error becomes -1. For a missing partition, a group that has run in the topic gets an error that clients retry.

## Test

`a_group_has_an_offset_just_after_its_topic_is_made_again_and_waits_until_then` and `a_group_is_not_given_its_offset_in_a_file_that_has_just_been_moved`, in the stories.

## Cost

Each OffsetFetch makes one more call for each topic. A tool that asks for a group's offset in a deleted topic waits until it times out.
