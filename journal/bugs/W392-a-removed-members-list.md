# W392: `member remove` believed a removed member's list

- **Found by** an independent test of the coordinators.
- **How it showed.** A member was said not to be a coordinator.
- **Cause.** Any node answers for the members, from what it last knew.
- **Fix.** `member remove` finds the leader first, and `member list` looks for one if its answer shows none. Unless most of the listed voters answered, which shows that the list is current, it looks for its whole timeout, and then says that the list may be out of date.
  At first it looked for only a second, and printed the old list if the leader was slower. The same test now has such a leader.
- **Cost.** `member list` takes a second longer with no leader, and five if most voters are down.
- **Test.** `test_a_removed_coordinator_that_knows_no_running_member_is_not_believed`, which fails without the fix of `member list`. The older `a_removed_coordinator_is_not_believed_about_who_the_members_are` passes either way, since its removed member can still ask the leader.
