# H373: three of five coordinators elect nobody, if one of them was demoted

**This is open.**

**Found by** an independent test of the core.

**How it shows.** One of five members is cut off for 36 s. Two others are killed, and the cut heals. Three sound members run, but nothing is served until one of the two is started, or both are forgotten.

**Cause.** The leader demotes an absent member, which leaves four voters with a quorum of three. A learner can't vote, and only a leader can promote it.

**A fix to try.** Don't demote for absence in a cluster that has witnesses, where restarted members can already go on without an absent one.

**Test.** `three_of_five_elect_a_leader_though_one_of_them_was_cut_off_for_long`, which is expected to fail.
