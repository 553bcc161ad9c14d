# L983: A Kafka producer's batch was taken for one that it had sent to another topic

- **Found by** an independent test of the clients and connectors.
- **How it showed.** An idempotent producer filled `staged`, which was moved to `live`, and then produced to `live`. Records with the values of its first ones were acknowledged and not stored. Other records ended librdkafka's producer with a fatal error.
- **Cause.** A producer numbers its batches from 0 for each partition, but the gateway judged them by all that the file had under the producer's id.
- **Fix.** The departures that [W880](W880-a-kafka-retry-after-a-rotation.md) notes say under which name a batch was produced. The leader lists none of another name, and says if the producer's last one is such. A batch that needs numbers which that has used is refused, and so are those behind it ([W971](W971-a-batch-overtook-refused-ones.md)).
  librdkafka gets `UNKNOWN_PRODUCER_ID`, on which it begins a new epoch. Others get `OUT_OF_ORDER_SEQUENCE_NUMBER`, since an independent test of this fix showed that kafka-python loops on the former.
- **Test.** `a_producer_that_filled_a_file_under_another_name_is_asked_for_a_new_epoch`, and with librdkafka `test_equal_records_are_stored_again_under_the_new_name`.
- **Cost.** One more round trip for such a producer, and a new field in a reply of level 2.

## What is left

Departures are noted only from level 2. The name of a batch whose chunk has been trimmed isn't known, since the chunk's lease isn't. Such a batch still counts as the new name's.

The refusal is fatal to librdkafka for a batch that it has retried, and to aiokafka. Storing each name's batches under an id of their own would need no refusal, and hasn't been tried.

## Outcome in 0.4.0

Each range of offsets now stores a producer's batches under a writer id of its own, so nothing is refused or taken for a retry. The test is `a_producer_that_filled_a_file_under_another_name_has_equal_records_stored_under_the_new_one`. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).
