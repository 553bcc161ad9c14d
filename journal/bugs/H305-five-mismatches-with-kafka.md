# H305: Five small mismatches with Kafka

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** Java threw on a search that landed on a record of 0.1.0, and on a full gateway's answer to SyncGroup. A static member never got a topic that it had added. A header's name that wasn't UTF-8 failed its batch. A consumer at 0 never reached the end of an empty topic that had been made again.

**Cause.** The answers had been chosen with three clients.

**Fix.** Such a search gives the time that was asked for. A full gateway says `COORDINATOR_NOT_AVAILABLE`. Other topics cause a rebalance. From level 2 a name may be any bytes, and native readers get U+FFFD for one that isn't UTF-8. A marker leads a consumer up to the topic's first offset.

**Cost.** None.

**Test.** `a_static_member_that_restarts_with_other_topics_causes_a_rebalance`, `one_tokens_groups_leave_room_for_anothers_and_idle_ones_are_dropped`, `test_a_headers_name_may_be_any_bytes` and `a_consumer_at_zero_is_led_to_the_end_of_an_empty_remade_topic`. The search was checked only on real processes.

**Since 0.4.0** there are no markers. Such a consumer gets a batch of no records, which moves it up to the range (K5).
