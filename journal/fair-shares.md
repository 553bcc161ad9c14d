# Fair shares of a node

**Chosen:** everything that a client can make a node hold is counted against a *principal*: its token, or in an open cluster its
address. Memory comes from a budget that pushes back on the largest holder (`rpc/src/memory_budget.rs`). Connections come from a table that
evicts from the largest holder (`rpc/src/limiter.rs`). Work that can't run side by side waits in [a fair queue](sharing-the-leader.md).
[security.md](../docs/reference/limits.md#a-nodes-resources) has the limits.

## The problem

Every limit was for one connection, and an independent check multiplied them:

| The client | Before | Now |
|---|---|---|
| 500 writers fall silent in the middle of a 256 KiB record | Another writer of the file waited over 60 s | Under 0.1 s |
| 20 connections list a directory, and don't read | The leader grew by 1.2 GB | 60 MiB |
| 200 connections read a chunk, and don't read the replies | Up to 9 MiB each | 102 MiB in all |
| 9,000 silent sockets at each of three chunkservers | Coordinators couldn't reach them | A handshake takes 30 ms |
| 180,000 `Check`s, and then the client hangs up | The server stayed busy long after | It is idle at once |

The figures under *Now* are single runs on a busy 32-core machine.

## The budget

It uses the dynamic threshold that switches use for their buffers: a holder may take more only while it holds less than is free. That
needs no count of active principals, and a newcomer never waits for a hog to give something back. The price is that one principal can use only half of the memory.

Nearly all of a cluster's clients may share one token, so two things keep them apart within it. Each connection has 64 KiB that it needn't ask for, which
also keeps small records off the budget's lock. And what a token holds for the same file counts twice, so a flood of one file
leaves room for its quiet files ([floods.md](floods.md)).

Waiting isn't enough against a peer that has stopped, so a connection that has moved under 64 KiB in its stall timeout is closed, if someone is waiting. We rejected
closing it whenever the budget is full: after a failover hundreds of honest writers resend at once, and would evict each other. Those
who queued behind a dead writer are often dead too, so what an eviction frees goes to the newest waiter.

## Payloads

A primary used to admit an append to its lease's queue and then read the payload. Now it reads first, so a silent writer holds nothing of the lease. A flood
waits in the payload budget and then in its sockets. Its connections still aren't read while they wait, so clients see the same backpressure.

We considered two other ways, and built neither. *Charging each piece as it arrives* can fill the budget with unfinished payloads that wait for each other. It
also gains little, since a sender can stop one byte from the end. So a payload takes nothing until 64 KiB of it have arrived, and then all at once. It has since become
[two parts](replication-state-machine.md#credits).
*Admitting first, and taking the admission back after a short grace* lets each stalled sender cost the file one grace, and on a saturated network every honest sender overstays.

## Requests are work, too

Our first version charged a request 1 KiB, for its task. That bounded memory, and let one token have about 100,000 requests ahead of everyone else's. With 20
connections pipelining one kind of request at a leader with two threads, another token made a file and appended to it three times:

| The flood | At 1 KiB a request | At 41 KiB |
|---|---|---|
| `mkdir` | Up to 9.3 s, and the leader at 764 MiB | Up to 0.62 s, and 98 MiB |
| `stat` | Up to 1.8 s | Up to 0.29 s |
| `trash empty` | Up to 1.5 s, and the leader changed | Up to 0.15 s |

Without a flood it took 0.1 s. These are single runs on a busy machine, and in the second, searches of the trash also ran one at a time, where each had had a thread.

We then charged less for any request that may be held, which took in `Check`. A flood of those kept a server from answering for up to 0.16 s, and ended
leases in three runs of five. Only long polls are now charged less.

So a request is also charged for its work. This is a bound on the queue, not a scheduler: within it, a chunkserver's CPU and disks are still first come, first served. A coordinator has [a scheduler](sharing-the-leader.md) as well.

## Connections

An unauthenticated connection used to be safe for its first second, and accepting waited for that. But the kernel's queue is first come, first served, so nodes waited too. Now accepting
never waits for a peer: the oldest such connection of the address with the most is closed at once. To keep an honest crowd from doing that to itself, the limit
doubled to 8,192, which is more than 4,000 servers and 3,000 clients arriving at a new leader together.

Connections are evicted, not pushed back on as memory is, because an idle one is never given back. Under a threshold, five tokens in turn could have taken nearly all for good.

## What it costs

Alternating pairs against 15503e8, of `scripts/bench small` and `orchard` with `--warmup 1 --seconds 4` on tmpfs. The machine had two to four times as many
runnable threads as cores, so these can show only that nothing large changed.

| Servers' CPU, s/GB: median and range | Before | After |
|---|---|---|
| `small`, five pairs, the first version | 29.8 (28.6 to 33.1) | 29.9 (26.7 to 33.5) |
| `orchard`, the same | 7.7 (5.1 to 9.4) | 5.4 (5.4 to 7.2) |
| `small`, three pairs at 179568c, which also binds writer ids and watches disks | 36.8 (34.8 to 38.8) | 38.8 (37.6 to 39.5) |
| `orchard`, the same | 6.3 (6.0 to 6.4) | 6.2 (6.1 to 9.3) |

`testing/lab/scenarios/overload.toml` acknowledged 75.5 MB/s, against 76.1, in one run each. The floods in `testing/lab/scenarios/speed` have yet to be run on a quiet machine.
