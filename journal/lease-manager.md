# The life of a lease is a state machine

What was chosen: one `LeaseManager` in [`coordinator/src/lease`](../crates/coordinator/src/lease) owns a machine for each lease, one queue of timers
and one of actions. It has no lock, clock, randomness or IO. One driver task carries out its actions.

The problem was that each lease had an async task, and its state lay in five mutexes on the leader, which ten files shared. No rule in it could be
tested without a cluster, and much of it was keyed by file, which is wrong once a file has several leases.

## What changed in behaviour

The move itself was meant to change nothing. These are the exceptions.

- A merge of restarted replicas now counts only if their reports are still the same when it finishes. The task didn't look again.
- The back-off after timeouts, the longer timeout for an announcement, and the limit on a client's moves go by *lineage*: a lease and those that take its
  place. A file's exclusive leases are one lineage, as before. The primaries that clients can't reach still go by file.
- An inherited lease's servers get a heartbeat interval to acknowledge it, and not 300 ms. A scripted test caught a healthy lease being failed over just after an
  election, for a primary that the new leader had yet to hear from. The race was old, and a change in the heartbeats' timing made a seed meet it.

## Which leases a writer is offered

These were argued, and then tested as transcripts. None was measured against another.

| Option | Outcome |
|---|---|
| Every lawful lease, once all are announced | One lease's announcement holds up the writers of another. And when A and B end in turn, A's writers spread over both successors, so B's gets three quarters of all |
| Every lawful lease that is announced | The first successor to be announced gets all the writers |
| The successors of the writer's own lease, once all are announced | One hung server among 16 successors stalls every writer for the timeout |
| **The same for 100 ms, and after that only the writers who pick a late successor wait for it** | Chosen. Each successor gets its share, however late |

A writer with no open lease to go to gets a grant. It first waits up to 100 ms if a merge partner, or the seal of its only lawful lease, is about to give it one, since each such
grant widens the file. At the file's maximum width there is no room for a grant, and it does wait for that seal.

**A client can lie about its last lease**, and the catalog can't check the claim, since a lease that was released empty is forgotten. So it checks something else. If no lease
has ended since some open lease was granted, that one is lawful for every honest writer, and nobody gets a grant. A liar gets at most one grant for each lease that ends, which
is what an honest writer of that lease would get. The same flag, `follows_every_end`, says when a lower maximum is in force (W2).

**Narrowing belongs to whoever leads**, and not to the request that lowered the maximum: the manager checks its wide files four times a second. It waits for any hand-over or
failover of the file that is under way. Without that, one slow primary had the other writers' lease granted and handed over again every 200 ms.

## Killing one primary of a wide file

In five runs of `wide/kill-one-primary.toml`, on a busy machine, the worst append after the kill took 70, 90, 95, 99 and 111 ms, against a limit of 200. But the writers of the
*other* leases saw 70, 90, 91, 96 and 100 ms, so four runs **missed** their limit of 75. The failover doesn't seem to be the cause. Appends are slow for two seconds after it, and in the
one run that timed repair too, they recovered just as the 50 MB copy of the sealed chunk completed. The copy's flushes were too large for these disks. With [smaller ones](widening.md), the other leases' worst append takes 36 to 41 ms.
