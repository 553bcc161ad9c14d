# H1472: After a seek, a gateway's restart stops a consumer's commits

## How it showed

An independent test of Kafka's groups ran `consumer seek`, started a librdkafka consumer that uses `assign`, and restarted the gateway before the consumer's first commit. It went on reading, but each commit got `UNKNOWN_MEMBER_ID`. Release 0.4.0 took them.

## Cause

Since [W1402](W1402-a-commit-undid-a-seek.md), level 4 keeps the seek in the catalog, but only the gateway remembers who has fetched the offset. The next gateway can't tell this consumer from one that ran before the seek. That fix stays, since an undone seek was silent, and this is not.

## The fix to try

Log the first showing of a sought place, and excuse the connections that are made after that entry.

## Test

`a_consumer_that_is_no_member_and_began_after_a_seek_commits_at_its_next_gateway`, in `kafka_unread.rs`, is expected to fail.
