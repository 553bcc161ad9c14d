# W812: OffsetDelete succeeded, and the offset stayed

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** A stopped group's topic was replaced or grown. OffsetFetch gave the new file's start, even after OffsetDelete, and a member on `latest` got the backlog. A commit of -1 did the same.

**Cause.** That offset comes from K7's note, and the gateway told the catalog of a removal only if a consumer was stored.

**Fix.** It also does so if the note implies an offset. The catalog adds that file to the note, and drops the note if no partition has an offset of either kind. This takes the note's token, or `admin`.

**Cost.** One more call to the leader when an offset that isn't stored is removed.

**Test.** `the_start_that_a_group_is_given_in_a_replaced_topic_can_be_removed_from_one_partition`.
