# W420: A Kafka consumer got records that were appended to its file after a move

**Found by** an independent reading of the journal.

**How it showed.** In a story, a consumer got a record that was appended under the new name, after `mv` had returned.

**Cause.** Gateways cache a topic's files for a second, or for as long as they can't reach the leader.

**Fix.** As for producers, the lease stands for the name (K5). A rename ends the leases of every file that has been served as a partition. A feed confirms the name before it gives out the first records of a newer lease.

**Cost.** One call to the leader for each feed and lease, and a hand-over when such a file is moved. A consumer retries once after its topic of one file has grown.

**Test.** `a_consumer_gets_nothing_that_was_appended_to_its_file_after_a_move`. `a_consumer_that_has_had_a_record_of_a_lease_gets_the_next_with_no_leader` caught a first version that asked for every batch.

The same reading suspected that a rotation gives librdkafka a fatal `UNKNOWN_PRODUCER_ID` (BH11). Since H302, only an epoch of 2⁴¹ records gets that error, and `a_producer_goes_on_in_a_topic_that_is_made_again_from_its_oldest_batch` has a retry after a retriable error.
