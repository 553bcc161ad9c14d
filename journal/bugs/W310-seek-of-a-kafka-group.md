# W310: `consumer seek` sent a Kafka group to the end, or was undone

**Found by** an independent test of Kafka's port.

**How it showed.** aiokafka jumped to the end after a stop, a seek and a start, and undid a seek while it ran. A seek to the beginning of a trimmed wide topic sent librdkafka to its end.

**Cause.** An empty group kept its open consumers, so its next member was fenced, and OffsetFetch gave that error only at the top, where aiokafka doesn't look. A fenced group was forgotten, so a last commit without a generation passed as an outsider's. A wide file's beginning can be below Kafka's log start.

**Fix.** A group's first member opens the consumers afresh, and OffsetFetch gives errors on the partitions too. After a fence, outsiders are refused until a member joins or the sessions have expired. An offset is reported as no lower than the trim that the consumer knows of.

**Cost.** A tool may wait for a session timeout to set the offsets of a group that was fenced and never came back.

**Test.** `a_member_that_a_move_has_expelled_cannot_undo_it_as_an_outsider`. The wide topic's case was checked only on real processes.

**Consumers that use `assign`** still overwrite a seek at their next commit. Apache Kafka 4.4.0 does the same: with librdkafka 2.16 at offset 100, `--reset-offsets --to-offset 10` succeeded, the consumer never went back, and its next commit stored 101.
The protocol can't tell such a consumer to move, and refusing its commits would stop Flink's for good, since Flink may never fetch them. So this stays a documented limit.
