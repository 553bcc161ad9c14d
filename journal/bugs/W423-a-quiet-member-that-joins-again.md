# W423: A member that has committed nothing skips records when it joins again

**Found by** an independent test with eight Kafka clients.

**How it showed.** A member on `latest` had had no record of a partition with old ones. After 70 s with no leader, librdkafka missed 30 records. KafkaJS and Sarama also missed one or two when a gateway stopped.

**Cause.** Such a member has committed nothing, so joining again resets it to the end. With no leader every heartbeat was refused, and librdkafka gave its session up.

**Fix.** In part. A gateway whose registration has lapsed accepts every other heartbeat, so the session lasts, and the client still looks for another gateway. That delays leaving a gateway that is cut off by one heartbeat.

**What is left.** Any real rebalance still resets such a member, and KafkaJS and Sarama join again whenever their coordinator changes.
The group's gateway doesn't know the reset policy, and a Fetch names no group. Matching them by host and client id would store one group's end for another that wants the start, since most clients keep the default id.

**Test.** `a_members_session_lasts_while_there_is_no_leader`. `a_member_that_began_at_the_end_and_has_committed_nothing_keeps_its_place_when_it_joins_again` is marked.

## Kafka does the same

`testing/peers/kafka-resets` ran the six clients that default to `latest` against three brokers of Kafka 4.4.0, once for each case. Each was its group's only member, on a partition with three old records.
The table gives the acknowledged records that each missed, though it got later ones. Java, kafka-python and aiokafka commit their position even if they have had no record.

| Case | Sent | librdkafka | Sarama | KafkaJS | Java | kafka-python | aiokafka |
|---|---|---|---|---|---|---|---|
| `control`: no fault | 10 | 0 | 0 | 0 | 0 | 0 | 0 |
| `rejoin`: the session expires | 10 | 10 | 10 | 9 | 0 | 0 | 0 |
| `restart`: the member is restarted | 10 | 10 | 10 | 10 | 0 | 0 | 0 |
| `broker0` to `broker2`: one broker is stopped, at worst | 20 | 0 | 0 | 15 | 0 | 0 | 0 |
| `restore`: [the group is younger than the backup](W312-a-returned-file-or-a-restore.md) | 10 | 10 | 10 | 10 | 10 | 10 | 10 |

Sarama missed nothing when a broker stopped, whereas here it missed two records in one of two runs with stopped gateways. Adding a gateway also moves some groups, which adding a broker doesn't.

No answer to the second OffsetFetch is right for every group. The end as it was at the first would make a group on `earliest` skip its backlog, if its member died before committing. The start would give a group on `latest` all the old records.

## The outcome

In 0.4.0 a gateway that is stopped sends its members on first, and one that is added takes no group. What is left is Kafka's own behaviour, which the promises state. See [the journal](../topics-that-end.md).
