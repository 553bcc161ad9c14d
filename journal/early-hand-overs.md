# Early hand-overs

What was chosen: a primary that begins a hand-over reports its last chunk at once. One log entry marks the lease *closed* and grants its successors, and the lease is sealed when it has
drained ([W9](../docs/protocol.md#wide-files)). The leader ignores the report while the cluster's typical delay is 50 ms or more. **On a busy machine the gain for writers was within the noise, and a
hot file's followers lagged more.** It has yet to be timed on a quiet one.

The problem is that a lease is split or moved just when its queue is longest, and all its writers then waited for that queue to drain, even those with nothing in it. On 56 machines, a prototype
took p99 in the 3 s after a reshuffle of popularity from between 79 and 1,043 ms to between 87 and 550.

## One mechanism

The primary always does the same things: it stops, pads, sends `Close`, drains, and sends `Release`. A lease *ends* at whichever of its closing, its skip and its seal comes first, and one function
grants its successors. So a `Close` that is lost, late, ignored or refused leaves the hand-over that there was before. Being closed is a flag beside the lease's stage, and the lease's machine at the leader has no new state.

These were decided by reasoning alone:

| Question | Chosen | Not chosen |
|---|---|---|
| Who decides whether to close? | The leader, when the report comes | The entry that asks for the hand-over. That needs a second phase at the primary, and leaves out the hand-overs that a primary begins itself |
| When does the primary stop giving commit marks? | When it stops taking appends, since it can't know whether its `Close` has been committed | Still answering followers whose mark has risen. That would shorten their lag, but there would be two kinds of mark, and only one an end of file |
| How does a waiting writer learn that the closed lease was fenced? | From the primary's refusal, or by asking the leader again once it has begun to ping | Asking from the start. Thousands of writers would poll the leader at every long drain |
| Does a client that can't reach a closed primary end its lease? | No. Its writers have successors already | |

## The model

The [model of wide files](wide-files-model.md) gained a closed lease, which takes nothing, may commit what it has, and may then be skipped, sealed short and sealed again. No promise broke in the scopes
that every run of the tests explores, the largest of which grew from 2.9 to 5.6 million states. At a width of three, none broke for followers, bounded reads, bare offsets, offset order or trims (34 million states).
That run was cut short before splits, and the two largest scopes for followers weren't run again. Each of these breaches breaks a promise. A is closed, B is its successor, and x1 is writer x's first record.

| Breach | Trace |
|---|---|
| `GiveAMarkWhileClosed` | A bounded read takes A's mark. A commits x1, and B commits x2. The read delivers x2 without x1 |
| `FollowPastAClosedLease` | x1 is committed in A, and x2 is resent to B, which is read first |
| `CloseAtTheCommitMark` | B's range starts inside what A has taken. A follower that has read x1 there misses y1 |
| `ResendWhileTheLeaseDrains` | x1 is committed in both, though no answer was lost |
| `TakeClosingForAnAnswer` | x goes on to x2 in B, and A is sealed without x1 |
| `TrimPastAClosedLease` | A acknowledges x1 below the file's start |
| `SplitAfterAClosedLease` | The lower split reads A to its mark. A drains, and the upper split drops x1's resend as a duplicate |

The model has no removal, quota, or change of leader. Tests of the catalog and the lease manager cover those. In 2,000 seeds of the simulator, 1,522 granted a lease while a closed one drained, 266 fenced a closed lease,
and in 51 a lease acknowledged an append after its successor had. Six mutants breach W9 in the real code, and each has its test.

## Wrong guesses

- **A closed lease can be left out wherever a skipped one is.** The prototype did that. But a skipped lease has run out, and a closed one still acknowledges appends, so a removal could have returned before the last of them.
  The catalog now tells a file's *current* leases from its *live* ones.
- **The quota needs room for one more lease.** With room for one and a minimum width of four, a file was closed and given one successor. At the seal it had room again, and was too narrow, so it was handed over about once a second.
  A lease is now closed only if all its successors fit beside it.

## What it gains

The lab ran 48 servers with disks of 40 MiB/s, in memory, with the leader ignoring or accepting `Close` in alternate runs. **The machine was at a load of 74 to 138 on 32 cores.**
In the cold start, 500 writers offer one new file 126 MB/s beside 30 MB/s to a hundred others, for 10 s. There were two sittings of three pairs. Figures are in ms, and no run had a failover or a duplicate.

| Cold start | Drained first | Closed early |
|---|---|---|
| The hot file's p99 in the first 3 s | 318, 218, 349; 352, 309, 254 | 149, 247, 395; 227, 370, 232 |
| The longest stall | 458, 324, 474; 465, 419, 368 | 192, 315, 460; 267, 443, 289 |
| Its followers' p99 lag in the first 3 s | 144, 45, 110; 57, 152, 50 | 113, 275, 412; 214, 488, 271 |

The lag is counted from the acknowledgement. A follower can't begin a successor until the closed lease is sealed, so some of the wait has moved from writers to followers.

In the reshuffle, 3,000 writers offer 225 MB/s to 300 files for 8 s, and their popularity changes at 5 s.

| Reshuffle, first sitting | Drained first | Closed early |
|---|---|---|
| p99 in the first 3 s | 2,410, 1,247, 148 | 1,397, 148, 66 |
| p99 in the 3 s after the reshuffle | 3,720, 845, 73 | 799, 162, 67 |
| Failovers | 62, 0, 0 | 3, 0, 0 |

Closing won each of those pairs, but the runs differ more than the two sides do, and **the second sitting went the other way**. The load generator was starved in all six of its runs, and all three that closed early collapsed, with 178 to 204 failovers.
Two of them hadn't acknowledged every record, nor repaired every chunk, 4 s after the load ended. One of the three that drained first collapsed too, with 155 failovers. Both sittings ran before [the failure detector](../docs/recovery.md#failover) replaced the older rules.
In a third, with that detector and at a load of 116 to 174, all six reshuffles left records unacknowledged on both sides, with no failover and for a reason that wasn't traced, and the generator was a limit in every cold start. No run lost or reordered a record.

It isn't known whether closing makes such a collapse likelier. It could: the typical delay is zero until primaries have reported, so at a cold start nothing holds closing back.

## A writer that left a draining primary too soon

In a story with three servers, one with syncs of 1 to 3 s, a record went unanswered for its whole minute. Its server was paused for 20 s of that, and a lease's first append took about 11 s.
The balancer handed each new lease over within two seconds. After 8 s with no reply, the writer replaced its connection, though the primary answered pings. That lost the answer, which would have come 3 s later, and the resend began again on the next lease.

A writer whose lease has moved now pings on that very connection first, and if that is answered it waits 8 s more, once. A closed lease is fenced after 15 s in any case. One of twenty seeds failed before, and none after.
Two things made it worse, and are unchanged: the balancer moves leases between equally slow disks, and a paused server forgets how slow its disk was, so that its first leases afterwards are fenced.
