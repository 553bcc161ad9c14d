# L401: a loss that is accepted at level 0 suspends nothing

- **Found by** an independent test of the operator's tools.
- **How it showed.** A cluster that came from 0.1.0 and wasn't finalized was restored. A revoked token read, though `accept-loss` had said to see what was suspended.
- **Cause.** Level 0's catalog has no place for suspensions. And `upgrade finalize` was refused during the alarm, so the operator couldn't leave that level first.
- **Fix.** Only in part. At level 0, `upgrade finalize` now works during the alarm. `accept-loss` says so before it asks, and no longer speaks of suspensions where there are none.
- **Cost.** None.
- **Test.** `finalizing_before_a_loss_is_accepted_has_the_old_rules_suspended`. `a_loss_that_is_accepted_at_level_0_suspends_the_old_rules` is marked as expected to fail.

## What is left

An operator who doesn't finalize first gets what 0.1.0 did. Finalizing first is also refused if a lease's servers were out of touch during the backup, since only level 0 warns of that. We rejected three fixes:

- Storing the suspensions would change level 0's format, which 0.1.0 must still read and apply alike.
- A suspension in the leader's memory would end, with no word, at the next election.
- Having `accept-loss` finalize by itself would take away the promised way back to 0.1.0, just when an upgrade may have gone wrong.
