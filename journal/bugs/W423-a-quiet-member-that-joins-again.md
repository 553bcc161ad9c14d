# W423: A member that has committed nothing skips records when it joins again

**Found by** an independent test with eight Kafka clients.

**How it showed.** A member on `latest` had had no record of a partition with old ones. After 70 s with no leader, librdkafka missed 30 records. KafkaJS and Sarama also missed one or two when a gateway stopped.

**Cause.** Such a member has committed nothing, so joining again resets it to the end. With no leader every heartbeat was refused, and librdkafka gave its session up.

**Fix.** In part. A gateway whose registration has lapsed accepts every other heartbeat, so the session lasts, and the client still looks for another gateway. That delays leaving a gateway that is cut off by one heartbeat.

**What is left.** Any real rebalance still resets such a member, and KafkaJS and Sarama join again whenever their coordinator changes.
The group's gateway doesn't know the reset policy, and a Fetch names no group. Matching them by host and client id would store one group's end for another that wants the start, since most clients keep the default id.

**Test.** `a_members_session_lasts_while_there_is_no_leader`. `a_member_that_began_at_the_end_and_has_committed_nothing_keeps_its_place_when_it_joins_again` is marked.
