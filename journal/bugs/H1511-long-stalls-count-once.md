# H1511: A leader that stalls for long stretches keeps leading

- **State.** Open.
- **Found by** an independent test of the fix for [H1430](H1430-a-slow-leader-kept-leading.md).
- **How it showed.** An idle leader that was stopped for 250 ms of every 500 still led after 12 s, in four runs of four. With 50 ms of every 100, it handed over within 3 s. It wasn't tried under a heavy load, which would make it late between the stalls too.
- **Cause.** `watch_lateness` counts late probes, and sends the next only when the last has returned. So a stall of any length counts once, and the four or five punctual probes between two stalls keep the count below a quarter.
- **The fix to try.** Compare the time for which probes were late with the length of the watch. One long pause would then start a search too, so demand at least two late probes.
- **Test.** `a_leader_that_is_stopped_for_half_of_every_half_second_notices_that_it_is_behind` is expected to fail.
