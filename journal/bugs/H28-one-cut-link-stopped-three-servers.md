# H28: One cut link stopped the appends of a cluster with three servers

## How it showed

One of three chunkservers was cut off from the leader, and from nothing else. Appends were refused for the ten minutes that this lasted, with the advice to start more servers.

## Cause

A leader transferred leadership only if another member had turned away over twice as many of the servers' calls as the leader had seen. The two servers that were in touch always outweighed the third.

## Fix

While a leader that isn't [new](H30-one-transfer-caused-the-next.md) has too few servers to grant a lease, the calls that it sees count for nothing (`coordinator/src/service/leadership_transfer.rs`). So it transfers leadership to a member that has
turned away three of the servers' calls within 30 s. If the missing servers are really down, nobody is turned away, and the leader stays.

## Test

`cargo test --workspace --test leader partitions`. `a_leader_that_one_of_only_three_servers_cannot_reach…` failed before the fix. Two tests beside it check that the leader stays when it can spare the server, and when
the servers are down for everyone.

## Cost

If no member is within reach of three servers, leadership goes round for as long as that lasts, no faster than once in 3 s. Appends are refused then anyway, and each election delays other calls briefly. No format changed.

## What is left

A server that the leader can spare stays out of use until its link returns, as a dead one would.

## Review

An independent review counted elections for a simulated minute, with eight seeds each. With two servers of three alive there was none, even if one's connections were reset every 2 s. If one restarted every 2 s there was
at most one, which made its first coordinator the leader. A third server whose links came and went caused none. In a large cluster leadership did go round, which is [H30](H30-one-transfer-caused-the-next.md), now fixed.

By reading only: a token's or a stranger's call is refused before it is counted, and a server's request can't be relayed, so no client of a secured cluster can cause a transfer.
