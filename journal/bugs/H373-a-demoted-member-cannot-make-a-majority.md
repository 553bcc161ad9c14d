# H373: three of five coordinators elect nobody, if one of them was demoted

**Found by** an independent test of the core.

**How it shows.** One of five members is cut off for 36 s. Two others are killed, and the cut heals. Three sound members run, but nothing is served until one of the two is started, or both are forgotten.

**Cause.** The leader demotes an absent member, which leaves four voters with a quorum of three. A learner can't vote, and only a leader can promote it.

**Fix.** A cluster that has witnesses demotes nobody for absence. Demotion was there to let the others restart, and they can already go on without an absent member.
At level 0 they can't, so it keeps 0.1.0's rule and this bug.

**Cost.** Beside a member that has long been dead, a restart of all the others takes 25 s, where it took 4 s. So does the restart of one, beside two dead ones.

**Tests.** `any_three_of_five_serve_however_long_the_others_have_been_away`, and `three_of_five_elect_a_leader_though_one_of_them_was_cut_off_for_long`, whose cluster now has witnesses. Both fail without the fix.
