# H302: An idempotent producer stopped for good once it was no longer known

**Found by** independent tests of Kafka's port and of restores.

**How it showed.** After a remade topic, a new token or a restore, aiokafka failed every record and librdkafka had a fatal error.

**Cause.** A batch in mid-sequence got `UNKNOWN_PRODUCER_ID` or `OUT_OF_ORDER_SEQUENCE_NUMBER`. Kafka takes an unknown producer's batch at any number.

**Fix.** Where batches may have been forgotten or lost, a gap is accepted. Taking it at once, as Kafka does, could store a batch ahead of one that is still on its way. So it first gets `REQUEST_TIMED_OUT`, and only the lowest batch that has failed is accepted, when it comes again. A batch inside such a gap is never called a duplicate.
A new token needs no gap: from level 2, the leader also searches under the last 32 tokens that have produced to the file, so a retry across the change is stored once.

**Cost.** One retry for such a producer. On a secured cluster, a new producer's first session makes a search for each of those tokens.

**Test.** `a_producer_goes_on_in_a_topic_that_is_made_again_from_its_oldest_batch`, and `test_an_idempotent_producer_goes_on_under_a_new_token`.
