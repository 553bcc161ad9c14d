# H170: A leader that is behind with failovers blames sound servers, or loses its quorum

## How it showed

An independent check killed one of twelve servers while 20,000 files were open, with all nodes on seven cores. About 4,450 failovers were needed, and there were 8,000 to 8,900. Once the leader stepped down.
The simulator shows the same with 600 files, six servers and coordinators that have a quarter of a core: 325 failovers for 300 leases.

## Cause

A server acknowledges a lease after the reply to a heartbeat, and both wait in the leader's queues. The leader ruled out its own silence only by a quorum round, which can overtake them. The server also refuses a
notification after waiting 1 s for the leader, and that refusal was held against the server. Each false failover added to the queue.

## Fix

The leader measures its own lateness: how late its timer fires, and how long its heartbeats and quorum rounds take. Four times the longest recent wait is added to its timeouts for a lease's acknowledgement, for
heartbeats, and for a primary that a writer has reported. Waits under 50 ms are ignored, each counts as 3 s at most, and it counts half as much after a second. While that allowance is longer than the timeout for
an acknowledgement, a notification that fails is sent again, unless the server can't be connected to.

Suspending the timeouts whenever the leader is late was rejected without being built. A leader with a distant quorum is always late, and would never find a server missing.

## Test

    cargo test --workspace --test stories behind_with_one_servers_failovers

With 600 files there are now exactly 300 failovers.

## Cost

A server that falls silent while the leader is behind is found by the leader up to 12 s later. Its peers' reports are acted on as before.

## The lost quorum

With 1,500 files, no sound server is blamed, but there were 17 elections in 40 s. Each lease's failover is several tasks, and Raft's own tasks wait for a thread among thousands of them. Each new leader inherits the same work.
The leases are now [failed over together](../failing-over-together.md), which removes the cause. The second test failed before that, and passes now.
