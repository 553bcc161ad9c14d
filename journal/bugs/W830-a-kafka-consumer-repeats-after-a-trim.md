# W830: A Kafka consumer gets a resent record twice after a trim

**Found by** a search for the twins of [W790](W790-a-consumer-repeats-after-a-trim.md).

**How it showed.** A consumer fetched the first copy of a record that a native or HTTP writer had resent. That copy was trimmed, and the consumer went on through a new reader, as it does on another gateway. It got the second copy at a later offset, with no error.

**Cause.** A fetch names only an offset, so the port gives a resend whose first copy is gone. W790's hold on trims left out groups, whose commits list no records. `DeleteRecords` asked for that hold, and then overwrote the answer.

**Fix.** From level 2, a group counts as a consumer that has forgotten all its records. So `trim --before` and `DeleteRecords` keep a lease that may have first copies until the group is a resend window beyond it. `DeleteRecords` now does so for native consumers too.

**Cost.** Such a trim can keep a few minutes more of a topic that has a group. Where Kafka's producers write, it does so only after a failover, since their batches are never resent in this way. A group that the trim overtakes holds nothing back.

**Test.** `a_trim_keeps_a_failed_lease_until_a_kafka_group_is_beyond_its_resends` and `a_group_holds_no_trim_back_where_kafkas_producers_have_had_no_failover`.

## What is left

The record can still come twice in these cases. `a_kafka_consumer_that_changes_its_gateway_does_not_get_such_a_resend` is the marked test.

- The consumer has no committed offset, or the trim has overtaken that.
- Retention, `trim --age` or `trim --size` has cut between the two copies, just behind the consumer.
- The trim took the first copy while its lease was still open, or before the upgrade was finalized.
- Kafka's producers write to the file too, and the lease was only moved, for a native writer that was cut off.

No answer to the fetch is right. A new consumer at the earliest offset sends the same request as one that has had the first copy. Dropping the record would lose it for the new one. An error would stop every new consumer of the topic, and Kafka's protocol has no way to go on with repeats allowed.

That leaves never trimming between two copies. We tried it, by holding every trim of a partition as if a group stood at the cut. The marked test then passed, and nine other stories failed, since their trims dropped nothing.
With no consumer to move on, a trim to a given offset after a failover is held for ever. Kafka has no such case, since it knows no native writers.

## Outcome

Fixed in 0.4.0. The gateway obeys the leader's verdict, which outlives the first copy. If a trim from before level 3 took that copy, the consumer stops at the record. A fetch at the log's very start can't be told from a new group's, and for a time it was given the record. In the archive of 0.3.0, an old group and a new one both stand there, and the old one got its record twice.
Now both stop, and the log gives the command that prints the record. Only a topic that got its range at level 3, after the trim, is known to have served no first copy, and it gives the record to everyone. One `resume_at` passes up to 64 doubtful frames in a row. See [readers keep only a position](../readers-keep-only-a-position.md).
