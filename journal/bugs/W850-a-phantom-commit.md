# W850: A group that never commits gets the whole history at every restart

**Found by** an independent test of the clients and connectors.

**How it showed.** A group on `latest` with commits turned off first ran on an empty topic. Every later run got all the records from offset 0, where 0.2.0 gave only new ones.

**Cause.** The fix of [W307](W307-group-skips-when-its-gateway-changes.md) stores an empty partition's start as an ordinary offset, which never ended.

**Tests.** The two marked stories in `kafka_uncommitted.rs`.

## The fix that was undone

The gateway marked such an offset in its metadata, which any commit replaced. When a group was started afresh, and all its offsets in a topic were still marked, they were removed. That left the replay only at a rebalance.
But clients had been shown those offsets as committed, and one that relied on that lost records ([W941](W941-a-shown-offset-vanished.md)). A replay is the smaller harm, and the changelog has an upgrade step for it.

## Why it stays

No safe fix exists. Take two groups on `latest` that began on an empty partition, and whose member has fetched some records and joins again or is restarted. One never commits. The other commits after each flush, and has dropped what it hadn't flushed.
No request says whether commits are turned on, so the gateway must give both the same answer. With no offset, the second skips records for good, which is [W307](W307-group-skips-when-its-gateway-changes.md). With the start, the first gets uncommitted records again, which promise 103 allows.

- Dropping the start when a member joins again under its own id fails for librdkafka, which commits nothing in a partition that has given it no record. It would miss the first records if they came during the rebalance.
- Dropping it some time after the first record fails for a program that commits less often than that, such as an hourly export.
- Storing the fetched position fails for both of those, and a fetch names no group.

Kafka and 0.2.0 give no offset, and so lose the second group's records.

## The outcome

It is fixed at level 3, where a group that has never committed has no offset, as on Kafka. Starts that were stored stay. See [the journal](../topics-that-end.md).
