# W1286: A restore forgets a give-up, and readers then pass the lost record

- **Found by** an independent test of the operator's tools. `cat`, a new consumer and a snapshot all gave the records on both sides of the loss, and `fsck` was clean.
- **Cause.** Only the catalog's amendment knows of a loss. The restored lease is sealed from replicas whose voids verify as frames.
- **The fix to try.** Before `merge_chunks` gives an abandoned lease's end, list its voids, and propose `NoteAcknowledgedLoss` for each that has no amendment. Stopping readers at any void was considered, but readers by number and Kafka's go by leaps, which only the catalog can make.
- **Test.** `a_record_that_a_lost_history_gave_up_on_stops_readers`, which is expected to fail.
