# Stays

**Chosen:** coordinators that have no leader renew live leases by *stays*, and a leader asks about those before it takes any lease to have run out (S3).

## The problem

A lease lasts 10 s, and only a leader renewed it. So writers stalled whenever the coordinators took longer to restart, as they do on a slow disk, or when they wait 25 s for a dead member. Longer leases would lengthen every wait for one to run out.

## How a leader learns of a stay

| Option | Outcome |
|---|---|
| Each vote says when its member last gave one | The first design, and wrong. A leader can keep its term while its followers give stays, and then no vote is cast |
| A member that has given one refuses the terms that there were | Also wrong. The old leader may have logged a skip meanwhile, which the next leader commits |
| Members save their stays on disk | An old image forgets them, and each would cost a sync |
| **Each of Raft's replies says when its member last gave one** | Chosen. It takes no new message between members. A lease has run out once a member of every quorum has shown a whole duration with no stay |

That works only because a stay revives nothing. Once a lease is known to have been dead for a moment, it stays dead, so the leader's finding can't go stale before its entry commits.

## What else it took

- **A restart forgets.** So a member's start counts as a stay. But then no lease would run out while members kept restarting, which was [BH3](bugs/BH3-each-election-restarted-a-leases-wait.md). A restarted member therefore asks enough of the others when they last gave one.
- **It mustn't ask at once,** since the rest of a round that it was in may still be on its way to them. So a round expires after 2 s, and the member waits that long first.
- **Members change.** A stay names the entry that made its voters, and counts only with others that name the same. A change of members counts as a stay, so no lease is skipped within 11 s of one.
- **A member that is loading has no catalog,** and so can't check a token. It serves only other nodes, and only this request. Clients are still turned away before their handshake.

## Checks

[The model](../testing/model/src/stays.rs) has three members that restart at any time, and visits 1.3 million states. Each of eight departures from the rule breaks it. It has no change of members, so that part rests on the argument above.
Three mutants are caught by the stories in `traps/stays.rs`, and a fourth, which revives a lease, has a transcript.

In `restarted_coordinators.rs`, no append takes 100 ms while three members load for 30 s, or while four wait for a dead fifth.
