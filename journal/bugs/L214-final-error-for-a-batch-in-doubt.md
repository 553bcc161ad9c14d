# L214: A Kafka record was acknowledged and never stored

**Found by** an independent test of Kafka's port.

**How it showed.** A wide topic was deleted and undeleted under franz-go 1.21.7. Each producer's next record was acknowledged at the offset of its previous one.

**Cause.** A batch that was stored got `UNKNOWN_TOPIC_OR_PARTITION`. The client gave its sequence numbers to other records, and the gateway took those for a retry.

**Fix.** A batch that has gone to a primary gets `REQUEST_TIMED_OUT` when it can't be looked up, as does a stored batch whose file has moved. A retry is still recognised by its sequence number and count alone, which is L250: comparing the bytes needs a checksum in `StoredBatch`.

**Cost.** A deletion or a full quota may be reported one retry later. A client that never fails a batch in doubt keeps retrying while its topic is gone.

**Test.** `a_stored_batch_whose_topic_is_deleted_before_its_answer_stays_in_doubt`. `a_batch_for_a_removed_file_is_refused` now expects the refusal at the second try. L250 has the marked `other_records_under_a_stored_batchs_sequence_number_are_refused`.
