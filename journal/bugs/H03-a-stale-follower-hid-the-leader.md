# H3: One follower that was out of touch hid a healthy leader

## How it showed

With five coordinators, a follower was cut off from the others, or had been removed and was started again. The leader then stopped, and the other three
elected a new one. Thirty seconds later as few as none of the six chunkservers had found it, and appends failed.

## Cause

A member named the winner of its last vote, however old that was. A caller followed the hint to the dead leader, stepped to the next address in its
list, and was sent back again. Every server has the same list, so all were caught between the same two members.

## Fix

There are two parts, and each would do alone. A member names a leader only if it has heard from one within `check_quorum_timeout`. And a caller keeps
its place in the list of members apart from the hints that it follows (`coordinator-client/src/members.rs`), so every member gets its turn.

## Test

`cargo test -p tallyfs-sim --test stale_leader_hints`, `cargo test -p tallyfs-coordinator-client --lib`, and the probe `stale_follower`.

## Cost

A follower that has not heard from the leader for a second no longer relays calls to it. Speed was not measured. No format changed.

## Review

An independent review read the fix, and found no fault in it. It ran only the tests of `coordinator-client` that find a leader.
