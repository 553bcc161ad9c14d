# Timers and elections

**Since when each server has been silent is in the catalog, counted in the cluster's [uptime](ages.md), and a leader records most of its term however short it is.**

## The problem

Each leader counted grace periods from its own election. With an election every 3 s, no server was ever missed, and a dead one's chunks kept two copies for good.
A search for timers of the same kind found two more that never ran out. `crates/coordinator/tests/coordinator/leader/elections.rs` restarts the leader every 3 s, and the first three
rows each failed there before.

| Timer | Now |
|---|---|
| Missing a server, the 15 s for finding a new leader, and the grace period | A server that is silent for two heartbeat intervals is recorded, all in one entry, and cleared when it is heard. The next leader goes on from there |
| Uptime, and so retention and the trash | An idle log got an entry every 30 s, so shorter terms added nothing. Now it gets one when a quarter of the term so far is unrecorded, and every second during a grace period |
| Rotating a lease | An inherited lease is as old as its first chunk, and moves by twice the usual time |
| Waiting for a lease to run out, before skipping it or finishing a removal | **Starts again only below level 2** ([BH3](bugs/BH3-each-election-restarted-a-leases-wait.md)). There S3 has a new leader treat every lease as just renewed. It needs one term of 11 s, and matters only when none of the three servers answers |
| The 5 s for a hand-over, and demoting an absent coordinator | Still start again. A primary that is dead is fenced for that, and a member that isn't demoted only lowers the margin |
| Back-offs and exclusions | Forgotten, which errs towards trying again |
| Scrubbing, audits, maintenance | Never affected: the server keeps the scrubber's place, each election begins an audit, and maintenance ends at a time of day |

## No mass repair

Time without a leader doesn't count, so a power cut of the whole cluster uses up no grace. But an operator may stop the servers first, and the coordinators an hour later. So while most
servers are silent nobody is recorded, and once most are missing the records are cleared. The price is that with most servers really dead, *and* no term as long as the grace period, only rescues are made.

That price was BP3. The records are now cleared only if fewer than three servers are left as well, since three can go on repairing, and a steady leader would have counted the time.
A stop that leaves three running therefore uses up the others' grace. So while most of a cluster boots, repair also holds back for servers whose grace has ended.

Having servers report their own downtime wasn't an option, since a dead one reports nothing. The time of day would have counted a weekend's shutdown, and trusted clocks that ages don't.
