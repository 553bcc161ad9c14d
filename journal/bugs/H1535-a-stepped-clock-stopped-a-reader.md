# H1535: A clock that steps for a moment stops a reader by time (open)

- **Found by** seed 1083 of the simulator.
- **How it shows.** A coordinator's clock went 220 s ahead for 3 s, among other faults, and the cluster's time followed it. A reader by time then failed for good with "reads by time have stopped". The message was true, and no record was skipped.
- **Cause.** The leader makes that error permanent once the clocks have disagreed for twice its patience. The simulator accepts no such error. It hasn't been traced why one clock could move the cluster's time, which decides whether the leader or the checker is wrong.
- **Test.** `a_clock_that_steps_for_a_moment_stops_no_reader_for_good` runs the seed, and is expected to fail. It needs a scripted story, since almost any change alters the seed.
