# W642: A group with a deleted one's name got a backlog

**Found by** an independent test of the fix for [W422](W422-a-group-skipped-a-new-partitions-start.md).

**How it showed.** A group was deleted and its topic was made again. A new group of that name, on `latest`, got all the topic's records.

**Cause.** The gateway still remembered the deleted group's files, so it took the topic for replaced under the new group.

**Fix.** That memory is now a note in the catalog (K7), which ends when any client removes the group's last offset in the topic. DeleteGroups also ends the notes of topics that have gone, where its token ran the group or has `admin`.
The first fix cleared the gateway's memory, which missed a removal by a native client or at another gateway.

**Cost.** A log entry for each DeleteGroups.

**Test.** `a_group_with_a_deleted_ones_name_is_new_to_a_replaced_topic` and `a_group_that_a_native_client_or_another_gateway_has_removed_is_new_to_a_replaced_topic`.
