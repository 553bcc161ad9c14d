# W314: Searches and DeleteRecords used a grown topic's old path

**Found by** an independent test of Kafka's port.

**How it showed.** For a second after a one-file topic grew, DeleteRecords got `INVALID_TOPIC_EXCEPTION`, and a search missed a record.

**Cause.** Both used the cached path, which had become a directory.

**Fix.** DeleteRecords looks the topic up afresh. A search that finds a directory at the path reads from the partition's start.

**Cost.** One more look-up for each partition of a DeleteRecords.

**Test.** `records_can_be_deleted_just_after_another_gateway_has_grown_their_topic`.
