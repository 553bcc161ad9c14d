# H17: One client's flood held up seals when followers' logs filled

## How it showed

With followers slower than the leader to take snapshots, a flood of `mkdir`s stalled failovers for up to 29 s.

## Cause

Backpressure read only the leader's log. A full follower refuses every entry, seals included.

## Fix

Each reply between members says how full the member's log is. Clients are held back by the fullest log in the most up-to-date quorum, and a follower counts as full at three quarters of its limit, which leaves room for seals.

## Test

```sh
cargo test --workspace --test full_follower_logs
```

## Cost

Each reply has one number more. A flood of changes now goes at the speed of a quorum's snapshots. That was not measured on real processes.

## Review

The first fix went by the emptiest quorum. Its own test later failed, with stalls of up to 5.5 s, when unrelated changes moved the schedule: an empty follower that was far behind let the flood fill the only one that was up to date.
Followers now count in the order of how far their logs match. Its original tests were marked as failing on a90b95d.

A second independent review read the choice of the followers that hold clients back (6f0685d), and found no fault. It ran nothing.
