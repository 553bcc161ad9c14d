# W620: A new leader believed its own fast clock

- **Found by** an independent test of the fixes for wrong clocks.
- **How it showed.** A coordinator that was a day fast won an election. Readers that arrived just then got a window that had yet to end, or settled tomorrow, which stopped reads by time until `repair set-time-back`. For 3 to 5 s, good tokens had "expired", which ended their clients.
- **Cause.** Until the votes were in, the leader's clock was the cluster's time, and answers that rested on it were final.
- **Fix.** The leader doubts its clock on any of three signs. It is over 10 s ahead of the time that it saw in the last leader's commands, or failing that of its own clock as it started. One of the first votes is that far behind. Or it had been outvoted, and has lost the votes in a pause. It then resolves no time until there is a majority, for at most four heartbeats. Until its time has gone back, it answers `NotYet` to a token that was good at the settled time.
- **Rejected.** Making every new leader wait for the votes is simpler, and would close most of what is left, but changes failovers in which every clock is right. The log's time is no sign by itself, since it is as old as any outage.
- **Tests.** `a_new_leader_settles_no_time_that_only_its_own_clock_has_reached` and `a_new_leader_with_a_fast_clock_ends_no_token`. The case of a pause has none.
- **Cost.** Reads by time wait a few seconds under a leader that has such a sign.

## What is left

- A coordinator that starts with a fast clock, and is elected before it has followed a leader for a minute or so, may have no sign until the first vote. The same goes for one that follows a leader that was just as fast.
  Until then it can refuse a good token, as `coordinators_that_all_restart_with_fast_clocks_end_no_token` shows. If it needn't check its history first, it can also close a window early.
- With no majority after four heartbeats, the leader's clock is believed.
- The time still steps forward until it is outvoted. So records of those seconds count as up to 10 s late, and a token that is made then may live too long.
- No alarm says that the cluster's time is ahead of the clocks.
