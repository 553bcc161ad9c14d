# Ages that no wall clock can hurry

## The problem

Retention and the trash first went by the leader's time of day. One leader whose clock was a week fast, for one second, would have
deleted a week of acknowledged records. A clock that was *slow* while chunks were finished did the same once it was put right.

## Options

- **Refuse large jumps.** A new leader can't tell a jump from a long shutdown, so it would need an operator after every weekend.
- **Follow the wall clock, but catch up at a limited rate.** A chunk finished during the catching up still goes early, by that rate.
- **Take the median of the members' clocks.** They usually share one time source, and go wrong together.
- **Count only what leaders have measured.** Chosen.

## The choice

Every entry carries the cluster's `Uptime`: that of the last entry when its leader was elected, plus the leader's monotonic time
since. Chunks' ages and the trash's expiry go by it. It is never ahead of real time, beyond the error in a clock's rate, so there is
nothing to raise an alarm about. The time of day is still recorded for people, and decides only when tokens and spells of
maintenance end, which deletes nothing.

The price is that data is kept longer by however long the cluster had no leader. An idle log gets an empty entry every 30 s, or an
election would also lose all the time since the last append. `crates/coordinator/tests/coordinator/leader/ages.rs` checks both sides.
