# L401: a loss that was accepted at level 0 suspended nothing

- **Found by** an independent test of the operator's tools.
- **How it showed.** A cluster that came from 0.1.0 and wasn't finalized was restored. A revoked token read, though `accept-loss` had said to see what was suspended.
- **Cause.** Level 0's catalog has no place for suspensions. And `upgrade finalize` was refused during the alarm, so the operator couldn't leave that level first.
- **Fix.** At level 0, `upgrade finalize` works during the alarm, and `accept-loss` refuses, naming that command, if the catalog has a retention limit, trash or a live token.
  Only level 0 warns of a lease whose servers were out of touch during the backup, so finalizing then waits until `accept-loss --without-silent` has answered the warning.
- **Cost.** Such a restore gives up the way back to 0.1.0, unless it is done with 0.1.0's coordinators. The refusal comes only after the wait for the old leases, by when the servers have shown whether the lost history finalized.
- **Tests.** `an_operator_who_does_as_level_0_says_has_the_old_rules_suspended` and `level_0_accepts_a_loss_only_with_no_trash_and_no_tokens` failed before the fix.

We rejected three other fixes:

- Storing the suspensions would change level 0's format, which 0.1.0 must still read and apply alike.
- A suspension in the leader's memory would end, with no word, at the next election.
- Having `accept-loss` finalize by itself would take away the promised way back to 0.1.0, just when an upgrade may have gone wrong.
