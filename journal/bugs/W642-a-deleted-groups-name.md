# W642: A group with a deleted one's name got a backlog

**Found by** an independent test of the fix for [W422](W422-a-group-skipped-a-new-partitions-start.md).

**How it showed.** A group was deleted and its topic was made again. A new group of that name, on `latest`, got all the topic's records.

**Cause.** The gateway still remembered the deleted group's files, so it took the topic for replaced under the new group.

**Fix.** OffsetDelete, DeleteGroups and a negative commit make it forget the partitions whose offsets they remove. If the caller of DeleteGroups may read every topic, it also forgets topics that have gone.

**Cost.** One entry for each deleted group, in a table whose bound is unchanged.

**Test.** `a_group_with_a_deleted_ones_name_is_new_to_a_replaced_topic`.

## What is left

A gateway doesn't hear of a removal by a native client or at another gateway. It also keeps a topic that was deleted before its group, if the caller may read only some topics. The new group then gets records that it didn't ask for, and misses none. These cases were found by reading, and have no test.
