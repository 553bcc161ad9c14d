# W334: A coordinator was shown as a voter before it counted

- **Found by** an independent test of the core.
- **How it showed.** Five were shown as healthy voters, two were killed, and the rest elected nobody.
- **Cause.** A member of either set of a joint membership was a voter.
- **Fix.** `/health` waits until the promotion is committed, and `member list` until a quorum has it.
- **Cost.** None.
- **Test.** `a_member_is_not_reported_as_a_voter_until_its_promotion_is_committed`.
