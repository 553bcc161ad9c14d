# W880: An idempotent Kafka producer's retry was stored again after a rotation

**Found by** an independent test of the clients and connectors.

**How it showed.** A batch was stored, its reply was lost, and `tallyfs mv` took the topic's file before the retry. Both files then had the record, and a running group got it twice.

**Cause.** A gateway looked for the batch only in the file that had the name. The catalog didn't know which files had had it before.

**Fix.** From level 2, the catalog notes each *departure* of a file with Kafka producers from a partition's name, with the leases that it had been granted by then. Those leases take no new session. Before a producer's first session under a reused name, the leader ends them, waits for them to settle, and lists the producer's last five batches there. A copy is acknowledged at its old offset.

Searching all of the earlier file would have needed no new table, but could lose records. A producer has one id for all its topics, so the same batch for the moved file's new name would pass for a copy.

**Cost.** Each idempotent producer makes one more request when it begins at a gateway, if its topic's name has been used before. A moved file has one more hand-over. While the moved file's last lease can't settle, or its last chunks can't be listed, those producers get `REQUEST_TIMED_OUT`, for up to a day. That includes new producers, since a first batch looks like its own retry. Removing the moved file ends the wait.

**Limits.** A retry is still stored anew if the old file has been removed, since acknowledging it there would lose it. The same goes for a move before the upgrade was finalized, more than a day ago, or more than 64 files ago, and for a batch that has been trimmed from a file which has been served under several names.

**Test.** The stories in `kafka_moved_retries.rs`.

## Outcome in 0.4.0

The search of earlier files is gone. The leader refuses to move a topic that has producers. After `--end-topic` or a deletion, the name's next file is a new topic, which stores a retry again, as Kafka's would. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).
