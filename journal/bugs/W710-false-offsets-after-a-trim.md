# W710: librdkafka counted false offsets from a base of -1

**Found by** following up an independent test with eight Kafka clients, in which a few of librdkafka's acknowledgements had no offset.

**How it showed.** A batch that has been trimmed or removed by the time of its answer has no known offset, and was given -1. librdkafka's `rd_kafka_msgq_set_metadata` counts on from whatever base it gets, so the batch's other records get 0, 1, 2 and so on. That is from reading its source, and wasn't seen in a run.

**Cause.** Java's client takes -1 for "unknown", but the protocol has no such rule for an answer without an error.

**Fix.** The base is minus the batch's count of records, so every record's offset is negative. `DUPLICATE_SEQUENCE_NUMBER` wouldn't do, since some clients take it for a failure.

**Cost.** Java's `hasOffset()` is true for all but the last record of such a batch, though their offsets are negative.

**Test.** `no_record_of_a_retry_whose_batch_has_been_trimmed_gets_a_false_offset`.
