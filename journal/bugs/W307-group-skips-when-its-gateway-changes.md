# W307: A group skips records when its gateway changes

**Found by** an independent test of Kafka's port.

**How it showed.** A librdkafka member on its defaults missed 3 s of a partition that had been quiet, when a gateway stopped or was added.

**Cause.** Membership ends with the gateway. Clients commit nothing for a partition that gave them no record, so they reset to its end.

**Fix.** A stable group's members and assignments are stored in the catalog, and its next gateway reads them (K6). So the members keep their partitions and positions, as they do when a Kafka broker restarts.
Storing a place instead can't work, since the gateway doesn't know the reset policy: the end would make an `earliest` group skip, and the start would give a `latest` group old records. It works only for an empty partition, where that is done too.

Members that outlive a gateway needed two more guards. The catalog notes whether anybody else has opened or moved a consumer since the members did, so the next gateway doesn't undo a seek. And a member's commit is refused on a connection from before a lapse, as an outsider's is (L215).

**What is left.** It needs level 2, and a roster of up to 512 KiB. As in Kafka, a real rebalance or an expired session still resets a member that has committed nothing.

**Cost.** Each rebalance waits for one log entry for each 15 KiB of the roster. A member that dies together with its gateway holds its partitions until its session expires. Rosters take up to 64 MiB of the catalog.
A group has a consumer, which counts against its quota on names, on each empty partition that it follows.

**Test.** `a_member_that_has_committed_nothing_outlives_its_gateway`, `a_member_that_outlives_its_gateway_undoes_no_move`, `a_members_commit_that_waited_in_the_network_undoes_no_later_one` and `a_groups_place_in_an_empty_partition_outlives_its_gateway`.

**An independent test of the fix** found two faults.

- Listing an inherited group's offsets expelled its members if a tool had set one on a topic that they don't follow. So did a member that began to follow such a topic.
  Only the topics of the inherited roster now count (`an_offset_on_a_topic_that_inherited_members_did_not_follow_expels_nobody`).
- A group that was running when the upgrade was finalized wasn't saved until its next rebalance. Saving it wasn't enough, since the catalog hadn't noted who opened its consumers, and the next gateway would have taken them for moved.
  A gateway now keeps the roster, asks for the level twice a second for each token that has groups, and then opens the consumers again and saves it
  (`a_group_that_runs_while_the_upgrade_is_finalized_outlives_its_gateway_and_undoes_no_move`).
