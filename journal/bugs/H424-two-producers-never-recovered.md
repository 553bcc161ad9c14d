# H424: KafkaJS's and aiokafka's idempotent producers never recovered from an outage

**Found by** an independent test with eight Kafka clients.

**How it showed.** KafkaJS got `OUT_OF_ORDER_SEQUENCE_NUMBER` for a stored record and all later ones, after a gateway's pause. aiokafka failed every record after 70 s with no leader.

**Cause.** KafkaJS's retry has new timestamps, and was compared with its first copy only if that was stored before the session began. For aiokafka, a look-up that timed out made the gateway forget the topic, so the client dropped its batches.

**Fix.** A batch that differs is refused only after a comparison, for which a new session begins. A topic's last look-up is kept through a passing failure.

**What is left.** A rebuilt retry whose first copy has been trimmed can't be compared, and is refused.

**Test.** `a_retry_with_a_new_time_that_arrives_together_with_its_first_try_is_still_a_retry` and `a_topic_keeps_its_partitions_through_a_long_time_with_no_leader`.
