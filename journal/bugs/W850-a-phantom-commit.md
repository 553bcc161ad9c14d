# W850: A group that never commits got the whole history at every restart

**Found by** an independent test of the clients and connectors.

**How it showed.** A group on `latest` with commits turned off first ran on an empty topic. Every later run got all the records from offset 0, where 0.2.0 gave only new ones.

**Cause.** The fix of [W307](W307-group-skips-when-its-gateway-changes.md) stores an empty partition's start as an ordinary offset, which never ended.

**Fix.** The gateway marks such an offset in its metadata, which any commit or seek replaces. A group has been started afresh if none of its members was there when offsets were last fetched, none has shown an earlier id or used an earlier member's connection, and no roster has just been inherited. If all its offsets in a topic are then marked, they are removed. A group that has committed anywhere in the topic keeps them all.

Dropping the offset when the last member leaves would miss a program that is killed. Keeping it in the roster would lose the topic's note (K7), and do nothing at level 1.

**Cost.** One more log entry for each empty partition, and a read of each partition's offset when a group starts. A group that has never committed in a topic skips what arrives while it is stopped, as on Kafka.

**Test.** The stories in `kafka_uncommitted.rs`.

## What is left

While such a group runs on, each rebalance gives it the start again. So does a restart that can't be told from a change of gateway, and a restart after its topic has been replaced. The gateway sees the same requests from a group that commits, whose member failed before its first commit, and that one must miss nothing. `a_running_member_that_never_commits_is_reset_once_it_has_had_records` is the marked test.

No safe fix exists. Take two groups on `latest` that began on an empty partition, and whose member has fetched some records and joins again. One never commits. The other commits after each flush, and has dropped what it hadn't flushed.
No request says whether commits are turned on, so the gateway must give both the same answer. With no offset, the second skips records for good, which is [W307](W307-group-skips-when-its-gateway-changes.md). With the start, the first gets uncommitted records again, which promise 103 allows.

- Dropping the start when a member joins again under its own id fails for librdkafka, which commits nothing in a partition that has given it no record. It would miss the first records if they came during the rebalance.
- Dropping it some time after the first record fails for a program that commits less often than that, such as an hourly export.
- Storing the fetched position fails for both of those, and a fetch names no group.

Kafka and 0.2.0 give no offset, and so lose the second group's records.
