# W941: An offset that a Kafka group had been shown vanished at its restart

**Found by** an independent test of the clients and connectors.

**How it showed.** A program committed its position on assignment wherever `committed()` showed none. On an empty topic that showed 0, so it committed nothing. After a restart it had no offset, and never got the records that had come meanwhile.

**Cause.** The fix of [W850](W850-a-phantom-commit.md) removed the offsets that nobody had committed, when their group was started afresh. No client could tell those from real ones.

**Fix.** That fix is undone, so an offset that has been shown lasts. This program can send the same requests as one that never commits, so no rule can keep its offset and remove the other's.

- Showing no offset while the partition is empty would suit both. But a record that came before the client asked for the end would be skipped, which is [W422](W422-a-group-skipped-a-new-partitions-start.md).
- Keeping an offset that a member has asked for twice would suit this program, but not one that passes the answer of `committed()` to `assign`.

**Cost.** W850 is open again. A group that never commits, and began on an empty partition, reads it from the start at each restart.

**Test.** `a_restarted_group_keeps_the_starts_that_it_was_shown`.
