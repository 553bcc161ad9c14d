# W312: A group skipped records when its file returned to its name, or after a restore

**Found by** independent tests of Kafka's port and of restores.

**How it showed.** A member skipped 190,000 records after `mv` and back. A group that was younger than the backup skipped about 80 after a restore.

**Cause.** A file that returned got new offsets, so the member's was out of range. After a restore, the member was told that it had no offset. Both send a client to the end.

**Fix.** From level 2, the catalog remembers a file's offsets under its last eight names. An offset in its earlier range still names its record, and one in a file that had the name meanwhile stands for the start (K5).
A member's id ends with a number that rises at each accepted loss. Once a client presents an older one, its group gets a partition's start in place of "no offset".
A client that was restarted, or whose session expired, has dropped its id. So a gateway also remembers the last 250,000 offsets that it has seen, with that number, and gives the start for one that a later history lacks. That covers consumers that use `assign` too.

**What is left.** If the group's gateway is restarted as well as its members, nothing anywhere tells it from a new group. `a_young_group_that_loses_its_members_and_its_gateway_during_a_restore_skips_nothing` is marked.
Giving every group the start would give each truly new `latest` group old records, and then stop it at the loss.
[A run on Kafka](W423-a-quiet-member-that-joins-again.md#kafka-does-the-same) shows the same with all six clients that default to `latest`.

**Cost.** After a restore, such a group reads its partitions again from their start, and then stops at the loss.

**Test.** `a_consumer_keeps_its_place_in_a_file_that_returns_to_its_name`, `a_young_group_whose_members_are_restarted_during_a_restore_skips_nothing` and `a_group_that_is_younger_than_the_restored_backup_skips_nothing`.

**An independent test of the fix** found that a consumer at an earlier offset inside a batch got the whole batch. The first batch of a returned file is now cut. Its test is `a_consumer_inside_a_batch_of_a_file_that_returns_to_its_name_gets_only_the_rest`.

## The outcome

What was left of the restore is Kafka's own behaviour, which the promises state. In 0.4.0 the consumers of a returned file are stopped, and no longer led to their old places. See [the journal](../topics-that-end.md).
