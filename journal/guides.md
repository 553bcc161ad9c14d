# Guides, and what a stalled client may do

## The problem

In [the run at full size](where-the-time-went-before-guides.md), clients opened 25,000 connections a second with no fault. Those on starved machines opened three times as many as the others, and had 295 leases moved.
Every writer also asked the leader for each new lease ([H316](bugs/H316-an-overloaded-leader-makes-more-work.md)), and for a file token every 20 s.

We read the client for each way in which waiting made it do more.

| A stalled writer | Now |
|---|---|
| Polled the leader after 100 ms, asked it five times a second whether it still led, and called the followers if that was late | Polls its primary, on the connection for appends |
| Pinged on a second connection after 250 ms, repeated that every 50 ms, and opened more connections when it was late | Has one ping waiting, on the connection for appends. A probe comes next, and a second connection last |
| Closed its connection when a ping failed, and so shook hands and sent its records again | Closes it if the lease has moved, if a second connection shows this one to be at fault, or after 8 s |
| Gave up a handshake after 5 s. The server did too, and counted the wait for its own threads | Keeps it while its lease lasts. The server leaves its own delay out |
| Timed its probes by the clock, so a starved client reported a healthy primary | Counts a wait in five turns, however late each is. It waits longer if a secondary is silent too |
| Counted a stall from 100 ms, however slow its replies had been, and however late its own timer was | Waits twice as long as recent replies took, and leaves its lateness out for up to a second |
| Connected again every 250 ms, in step with the others | Backs off to a second, with jitter |

[The recovery page](../crates/client/README.md#what-a-stalled-writer-does) has the steps that are left.

## Guides

A chunkserver answers `AwaitLease`, `AwaitFence`, `Watch` and `CannotReach` about the files that it has lately served, with one call to the leader for all who ask (`chunkserver/src/guide.rs`).
It keeps offers for 10 s, since writers with few records come one by one, and adds them to its refusals of appends. Only facts that stay true are shared, so W2 and W5 hold as they did. `Locate` and `ListLeases` still go to the coordinators.

- **A guide's refusal is never final.** The leader's may concern only the token that asked first, so the client asks the coordinators itself.
- **Reports are shared only within a principal,** and carry the highest commit mark (S10). Otherwise a forged mark could hide a true one.
- **A follower watches at a secondary.** A primary that pauses can't tell it of the next lease.
- **A new writer's second guide is whoever offered it the lease.** It has that connection already, and a crowd that is slow to shake hands with a primary would otherwise turn to the secondaries.

## Renewing file tokens

The design had an expired file token buy a new one. We sign a separate ticket, which lasts an hour. So a file token is worth 60 s as before, and appends carry no new field.
The leader still signs every file token, and checks the token each time. A server can't do that by itself, since it hears of a revocation for only fifteen minutes, and never of a file's move.

## Measurements

These are from `stories/retry_storms/stalled_clients.rs`, in simulated time with one seed. It has 150 clients, which each append a record a second to one of three files.

*Before* is the same commit with the old `client/src/append`, whose clients [call followers](followers-as-fronts.md) already. A poll that a follower relays is counted twice there.

| | | Clients' connections | Their requests | Polls of coordinators | Longest append |
|---|---|---|---|---|---|
| Healthy, for 15 s | Both | 0 | 2,250 | 0 | 11 ms |
| Each client runs four tasks in 400 ms | Before | 461 | 5,327 | 737 | 6.8 s |
| | Now | 0 | 2,442 | 8 | 1.2 s |
| The servers are short of CPU for 15 s | Before | 1,308 | 25,920 | 4,534 | 8.7 s |
| | Now | 150 | 3,485 | 101 | 7.2 s |
| All three leases are failed over | Before | 50 | 800 | 300 | 10 ms |
| | Now | 50 | 656 | 3 | 9 ms |
| A server is killed | Before | 100 | 701 | 200 | 13.5 ms |
| | Now | 150 | 753 | 3 | 14.1 ms |

With the slow servers, three leases ended before and none does now, and the next two seconds' appends took 8 ms at most. A kill costs the dead primary's writers one more handshake, since the old clients still had their
connections to followers. A pause or a power cut stalls an append for 180 ms. Twenty followers of a quiet file made 200 polls of the leader in 10 s, and now make at most 12.

The case of the slow servers took three tries. Each row adds a change, and all were made before clients called followers.

| | Connections | Requests | Polls of the leader | Longest append |
|---|---|---|---|---|
| Waits allow for replies of up to 0.5 s | 288 | 9,796 | 855 | 11.2 s |
| They allow for 2 s, and so does the check of the primary | 274 | 5,574 | 379 | 8.7 s |
| The second guide gets 2 s and not 1, and the check for a wrong MTU is made only if no large append has got through | 150 | 3,913 | 77 | 7.9 s |

## What it costs, and what is left

- A sudden overload still costs each client one handshake, with a secondary. For its first 150 ms it can't be told from a paused primary, and waiting longer would lengthen every such failover.
- If a primary and the chosen secondary both pause, the writer waits about 2 s before it asks the coordinators. It used to hear of the next lease at once.
- A primary that is cut off from the coordinators alone keeps its writers from hearing of a new lease for up to 3 s.
- A wrong MTU that appears after large appends have got through is found after 8 s, where it took 2.
- Consumers' `AwaitRuns` and `GetConsumer` don't go through guides.
- We left TLS sessions unresumed. A ticket is good only at the server that gave it, and nearly every handshake that is left is with a server that the client hasn't met.
- All the figures are simulated. Neither `large/crowd-12000` nor any run on many machines has been made with this.
