# W620: A new leader believed its own fast clock

- **Found by** an independent test of the fixes for wrong clocks.
- **How it showed.** A coordinator that was a day fast won an election. Readers that arrived just then got a window that had yet to end, or settled tomorrow, which stopped reads by time until `repair set-time-back`. For 3 to 5 s, good tokens had "expired", which ended their clients.
- **Cause.** Until the votes were in, the leader's clock was the cluster's time, and answers that rested on it were final.
- **Fix.** The leader keeps the latest time that is known to have come: the settled time, or one that most machines' clocks have reached, run on by its monotonic clock.
  While the cluster's time is over 10 s past that, it settles no new time, makes no token if any has a lifetime, and answers `NotYet` to a token that was good at the known time. No timeout ends the doubt.
  The clocks needn't agree for this, so a cluster of one server, or with scattered clocks, still has a known time. Draining servers count only while they are heard, since they may have been stopped for good.
- **The first fix** had the leader doubt its clock only on one of three signs, and for at most four heartbeats, so that failovers with right clocks wouldn't change. A coordinator that had started fast had no sign, and one with no majority was believed in the end.
  An independent test of the core also found that the successor of a fast leader had no sign, though it ran on from that leader's time. `the_successor_of_a_fast_leader_ends_no_token` has that case.
- **Tests.** In `stories/wrong_clocks.rs`, `coordinators_that_all_restart_with_fast_clocks_end_no_token`, `a_token_that_a_fast_new_leader_makes_ends_on_time` and the two named `a_fast_leader_that_hears_no_majority…` failed with the first fix.
- **Cost.** After an election, reads of new windows wait for most servers' first heartbeats. If most servers are down, those reads and `token create` fail until enough are started or forgotten, and a token that has only just expired gets an error that says so.

## What is left

- Appends can't wait for the votes, so the time still steps forward until it is outvoted. Records of that interval, which is about 10 s if a majority runs, count as appended at its end. Windows still meet, and never change.
- Below level 2 there are no votes.

## The outcome

In 0.4.0 a leader whose time is in doubt gives it to no primary until two servers' clocks have reached it, so those records have their true times. See [trims that change no answer](../trims-that-change-no-answer.md).
