# W334: A coordinator was shown as a voter before it counted

- **Found by** an independent test of the core.
- **How it showed.** Five were shown as healthy voters, two were killed, and the rest elected nobody.
- **Cause.** A member of either set of a joint membership was a voter.
- **Fix.** `/health` waits until the promotion is committed, and `member list` until a quorum has it.
- **Cost.** None.
- **Test.** `a_member_is_not_reported_as_a_voter_until_its_promotion_is_committed`.

## The first script

The finder's script needed the false report in order to set up, and so couldn't run after the fix. It has to thaw the disks, and kill as soon as all looks well. A later independent test corrected it. The corrected form passes with the fix, and fails on 0.2.0.
