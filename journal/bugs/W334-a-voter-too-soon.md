# W334: A coordinator was shown as a voter before it counted

- **Found by** an independent test of the core.
- **How it showed.** Five were shown as healthy voters, two were killed, and the rest elected nobody.
- **Cause.** A member of either set of a joint membership was a voter.
- **Fix.** `/health` waits until the promotion is committed, and `member list` until a quorum has it.
- **Cost.** None.
- **Test.** `a_member_is_not_reported_as_a_voter_until_its_promotion_is_committed`.

## The first script

The finder's script needed the false report in order to set up, and so couldn't run after the fix. It has to thaw the disks, and kill as soon as all looks well. A later independent test corrected it. The corrected form passes with the fix, and fails on 0.2.0.

## The probe that found no leader

The black-box probe `snapshots` once found no leader among three of five, soon after two had rejoined. Its logs are gone, but `three_of_five_elect_a_leader_as_soon_as_two_that_have_rejoined_are_listed_as_voters` takes its steps in simulation, on disks that sync slowly.
With only this fix taken out, the first seed elects nobody: the two that are killed were needed for the old half of a joint membership. With the fix, all 40 seeds elect a leader.
