# L214: A Kafka record was acknowledged and never stored

**Found by** an independent test of Kafka's port.

**How it showed.** A wide topic was deleted and undeleted under franz-go 1.21.7. Each producer's next record was acknowledged at the offset of its previous one.

**Cause.** A batch that was stored got `UNKNOWN_TOPIC_OR_PARTITION`. The client gave its sequence numbers to other records, and the gateway took those for a retry.

**Fix.** A batch that has gone to a primary gets `REQUEST_TIMED_OUT` when it can't be looked up, as does a stored batch whose file has moved. A batch that its primary has committed, and that lacks only its number when the file is removed, is acknowledged with the offset -1. Without that, franz-go kept such a batch in doubt for as long as the topic was gone, and never reported the deletion. [L250](L250-a-retry-was-known-by-its-number-alone.md) has the other half of the cause.

**Cost.** A deletion or a full quota may be reported one retry later. A client that never fails a batch in doubt keeps retrying while its topic is gone.

**Test.** `a_stored_batch_whose_topic_is_deleted_before_its_answer_stays_in_doubt`. `a_batch_for_a_removed_file_is_refused` now expects the refusal at the second try. `a_committed_batch_whose_wide_topic_is_deleted_before_it_is_numbered_is_acknowledged`.
