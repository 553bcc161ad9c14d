# W541: The time went back to a leader's clock that every server contradicted

- **Found by** an independent test of whole-system histories.
- **How it showed.** After a leader an hour fast and one ten minutes slow, an earlier window was empty.
- **Cause.** The votes only chose between the cluster's time and the leader's clock.
- **Fix.** The time goes to the majority's.
- **Test.** `a_fast_leader_and_then_a_slow_one_change_no_window`.
- **Cost.** See [W380](W380-every-clock-set-back.md).
