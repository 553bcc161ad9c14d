# W392: `member remove` believed a removed member's list

- **Found by** an independent test of the coordinators.
- **How it showed.** A member was said not to be a coordinator.
- **Cause.** Any node answers for the members, from what it last knew.
- **Fix.** `member remove` finds the leader first, and `member list` looks for one if its answer shows none.
- **Cost.** `member list` takes a second longer with no leader.
- **Test.** `test_a_removed_coordinator_that_knows_no_running_member_is_not_believed`, which fails without the fix of `member list`. The older `a_removed_coordinator_is_not_believed_about_who_the_members_are` passes either way, since its removed member can still ask the leader.
