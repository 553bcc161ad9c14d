# One failure detector

**Chosen.** Only silence fences a lease. One adaptive timeout, `runtime::FailureDetector`, judges the silence of a peer, a connection or a disk, in servers and in clients.
A brief silence, or a client's word, needs a second witness. The only back-off left is that of the suspected server. Whatever still answers is left by hand-over,
when placement finds it slow. [recovery.md](../docs/recovery.md#failover) has the rules and their times.

## The problem

Each rule that fenced a slow replica had needed another to excuse it under overload, and a third to limit the failovers that got through. On 56 real machines a cold start still
brought failovers with no machine down, mostly because [one client's ping was late](runs-on-many-machines.md). A failover stores records twice, and adds to the load that caused it.

## What there was, and what became of it

| Detector | Its settings | Now |
|---|---|---|
| A reset connection, or a refused batch | | Kept. It needs no timer |
| Keepalives, with one timeout for all of a server's peers, halved for a busy one | `silence_timeout`, `keepalive_interval` | The detector, one for each peer |
| A replica that takes eight times as long as the other two | `slow_timeout` | Gone, with `Cause::Slow` |
| A lease that commits nothing for 10 s | `commit_timeout` | The detector, on the connection (`connection_timeout`). One batch may take a minute at most |
| A disk that finishes nothing, with its own count of ticks | `stall_timeout`, `hang_timeout` | The detector counts the silence. Both settings stay, and the store's `silence_timeout` takes the place of `slow_timeout` |
| A client's ping, with a fixed timeout that counted the client's own pauses | `ping_delay`, `ping_interval` | The detector, through the same `rpc::Keepalive` as the servers. It causes a hand-over |
| A hand-over that takes 5 s | `hand_over_timeout` | It applies until the primary acknowledges. The drain then has 30 s, or 15 s if the lease is [closed](early-hand-overs.md) |
| A server that is silent when it is told of a lease | `notify_timeout` | Kept |
| A server that misses its heartbeats | `heartbeat_timeout` | Kept. Repair and the leases' expiry go by the same fixed time |
| A rack with two suspects | | Kept. It only steers placement |
| A client's connection for appends that brings no reply for 8 s, while pings pass | The client's `silence_timeout` | Kept. It ends no lease |
| A client's connection to a former primary that stays silent | The client's `stall_timeout` | Kept. It ends no lease |
| A reader's hedging, the search for a new leader, Raft's elections, a coordinator's hung log, a starved leader | | Kept. None of them judges a replica |
| The alarm for a storm of failovers | | Kept. It only tells the operator |

| Damper | Its settings | Now |
|---|---|---|
| A server-wide peak of waits that excused a lagging replica, and a full queue that raised it | | Gone |
| A slow disk that counted as overloaded, and was handed over | `overloaded_bytes` | Gone |
| A slow server that couldn't be spared (`is_indispensable`) | | Gone |
| A stalled disk that escaped those rules if its server had another | | Gone |
| A back-off on timeouts for each line of a file's leases (`Lineage`) | | Gone |
| A longer time to acknowledge a lease, for such a line | | It goes by the server's back-off |
| A back-off on clients' reports, for such a line | | Gone. A lease is moved once |
| The exclusion of a suspect, or of a server in three failed leases in a row | `backoff_min`, `backoff_max` | Kept, as the one back-off |
| Leaving out the server with the most failures, when there is none to spare | | Kept, as part of that exclusion |
| A token's allowance of moves | | Kept. It is a quota against hostile clients |

**The code didn't get smaller.** About 580 shipped lines went, and about as many came. Of those, 40 are the flags, 100 the keepalive that servers and clients now share, and 90 the detector.

## The choices

- **Two witnesses at 150 ms, or one at 400.** A pause may stall appends for 300 ms, of which the failover and the backlog take about 100. So the timeout can't outlast the freezes of 100 to 300 ms that real VMs have,
  and three other things stand in the way of false alarms. A fault of one link or one observer has no second witness. A peer whose freezes have reached 100 ms gets 300, and [spells come back to the same machine](slow-spells.md).
  And for two minutes after one failure, a server is judged only by the longer time. **A first freeze of over 150 ms, with no warning, still costs a busy server its leases.** `--silence-timeout` trades that against the pause.
- **A peer whose data keeps arriving isn't late.** That rule [came afterwards](late-keepalives-and-surges.md), when keepalives were found to queue on congested links.
- **The second witness is another server.** A ping from the leader was ruled out on paper: it adds its own timeout to every pause, and may need a new connection just when the suspect is busiest.
- **A late ping is repeated on a new connection.** One connection can lose several packets in a row, or its SYN, which TCP sends again only after a second.
- **A primary asks whether a disk is silent.** Had the disk's server told the leader, disks that stall together on one device would all have been fenced. The primary sees whether another replica is getting on.
  Its probe follows the batches on their connection, so it also tells a black hole from a slow disk.

## Measured

In the lab, on twelve servers with a modelled disk each, **at a high priority on a 32-core machine whose load average was 100 to 130.** Runs of drafts that were then mended are under [wrong guesses](#wrong-guesses).

| Fault, on one server at a third of capacity | Failovers | Stored twice |
|---|---|---|
| Syncs of 500 ms | 0, **27**, 0, 0, 0 | 0, **0.61%**, 0, 0, **0.08%** |
| A tenth of its bandwidth | 0, 0, 0 | None |
| 50 ms more delay | 0, 0, 0 | None |
| 1% loss | 0, 0, 0 | None |
| A fifth of its CPU, as freezes of 80 ms | 0, 0, 0 | None |
| Freezes of 35 ms in every 100 | 0 | None |

The 27 were all the leases of another server, which had no fault: two of its peers found it silent at the same moment. We suppose that the busy machine froze it, and didn't trace that.
The 0.08% came with no failover, in a run whose p99 was 7.5 s, so probably from a client that replaced a silent connection. In the rows of three, the first run is of fb97820.

| `testing/lab/scenarios/placement/` | Failovers | Also |
|---|---|---|
| `all-overloaded` | 0 | 0.01% stored twice |
| `all-disks-slow` | 0 | [It misses its limit on the stall](#what-is-still-weak) |
| `all-servers-starved` | 0, 0 | The longest append took 420 and 409 ms |
| `clients-starved` | 0, 0 | Nothing stored twice |
| `loss-everywhere`, of 2% | 1, 0 | The longest append took 1.8 and 3.1 s |
| `all-start-at-once`, of 3,000 clients | 0, 0, 0 | The longest append took 79, 122 and 111 ms |
| `kill-busiest` | | The longest append took 77, 64 and 74 ms. The p99 of the second that began 1 s later was 38, 40 and 38 |
| `pause-busiest` | | 270, 230 and 251 ms. That p99 was 41, 40 and 40 |

The cluster of the last two rows had a p99 of 39, 57 and 85 ms at 240, 280 and 320 MB/s, so it carries about 265 within 50 ms, and they offer 185.
A draft of those two offered slower disks nearly all that they could carry, and its later p99 was 64 to 75 ms.

## Wrong guesses

- **A deadline that each commit put off** (fb97820) was meant to spare a lease that drains steadily. But a slow disk serves its leases in turn, so one of them can commit nothing for 5 s while the disk works flat out.
  Syncs of 500 ms brought 2 failovers on one server, and 49 when every disk had them. A primary that has acknowledged the hand-over reports any silence itself, so the leader now just waits. No hand-over was overdue in those two after that.
- **Ending only the leases that were reported late** (4fe8922) left a quiet lease to wait for the longer timeout, and a pause then stalled an append for 385 ms. Two witnesses now end all of the server's leases.
- **One adaptive verdict for a disk** (4f5ce25) soon took syncs of 2 s for normal, so copies no longer avoided that disk. `endless-faults.toml` ended once with a chunk on a single server. We didn't trace that copy.
  The fixed 0.4 s is back, for steering only, and the scenario then passed three times in three.
- **A hand-over made a cut-off client wait twice.** It waited for answers on a connection that had never opened, once for each file that it had on that primary: 1,880 ms in `partitions.toml`. It now gives such a connection
  up at once, if it has lately failed to reach that server, and the same window took 922 and 859 ms.
- The first scenario for loss named every node on both sides, which the lab takes for no link at all. Its longest append, of 28 ms, gave that away.

## What is still weak

- **A disk whose syncs turn slow drains slowly.** With syncs of 500 ms, what piles up before the hand-over takes 2 to 4 s to drain, since each commit group waits for another file's sync too.
  `all-disks-slow.toml` had 114 failovers, because reads that waited behind writes were judged by a timeout of their own, and none once they had the writes'. Its longest append was then 10.8 to 12.5 s, all of it at hand-overs.
  Three changes together brought that to 7.4 to 10.5 s in five runs on a busy machine, against a limit of 10, and fewer of them met it in one run of eleven. Where syncs are slow, the group that times a sync takes more than one append,
  and no file is created ahead. A successor reports no rate while the appends that were held back for it are stuck.
- **The watchdog sees only the second of the identity file's two syncs, or of an index's.** The first, with a large commit group behind it, once outlasted the timeout on a starved machine with syncs of 500 ms.
- **One call that never returns,** on a disk that finishes others, holds its lease for 8 s, unless the disk falls silent meanwhile. Such a replica used to be fenced after 0.7 s. At first it took a minute, by when writers had given up, so the watchdog now knows its oldest sync.
- **A black-holed connection** takes 2 s to notice, where it used to take 0.7.

## Every timeout, as of 0.2.0

| What is watched | The minimum | What follows |
|---|---|---|
| A peer's process, by keepalives | None, if the connection is reset | The peer is *gone*, and the lease is fenced |
| | 150 ms | The peer is also pinged on a new connection. If no batch or reply has come from it for as long either, it is *late*. A server that shares 40 records a second with it reports that. If two servers do, all of the peer's leases are fenced |
| | 250 ms more | The peer is *silent*, whatever else it sends, and one report fences the lease. A peer whose machine has accepted a new connection gets 700 ms in all for its first answer on it |
| A connection that carries batches, by its replies. A probe follows any batch that has waited 100 ms | 2 s | The connection is closed, and its leases are fenced |
| A disk that has calls pending, by the calls that finish | 0.4 s, which doesn't adapt | The disk is *stalled*. Its server says so at once, and new leases and copies avoid it |
| | 0.65 s | The disk is *silent*. While a write is pending, reads get the writes' timeout, since they may be waiting behind it. A primary learns of it by the probe, and has the lease fenced if another replica is getting on with its batches |
| | 8 s, which doesn't adapt. The same goes for one sync that takes 8 s, or one read that takes 64 s, while other calls finish | The disk is *hung*, and counts as failed until every call has returned and a test write succeeds. A live replica (S10) on it gives up its unfinished syncs, never acknowledges them, and answers the fence. An idle disk is pinged every 3 s |
| A primary, by a writer that has had no acknowledgement for 300 ms | 250 ms, and 250 more | The leader has the lease handed over to another primary, at a limited rate. It fences the lease only if the writer reports again, and the primary has been silent to the leader too |
| The same, if the primary's machine accepts the writer's new connections | 5 s, which doesn't adapt, after up to 5 s for the handshake of the writer's own connection | The same. Until then the writer keeps its connections, unless its lease has ended, since the primary may only be behind with handshakes. A paused one is left to its secondaries. Meanwhile the writer opens and resets a bare TCP connection, twice a second at most, and reports the primary if its machine answers neither of two in 500 ms |
| The same, if the primary answers pings but the writer's connection has brought nothing for 1 s | 1 s, for an echo of 10 KiB | If the echo is lost and the next ping is answered, the path drops full packets. The leader has the lease handed over |

A keepalive is repeated while it is unanswered, so one lost packet isn't silence. The second witness guards against a faulty link or observer, and not against a liar,
since chunkservers trust each other and any of them can report a lease's server gone. The leader also fences a lease when one of its servers misses heartbeats for 3 s, is silent for 0.3 s
when told of the lease, or doesn't acknowledge a hand-over in 5 s. As a last resort, a lease is fenced if any one batch takes a minute, or its drain takes 30 s.
A closed lease has only 15 s to drain, since its readers are waiting for its seal.
A leader that is itself behind lengthens the 3 s and the 0.3 s by four times its own longest recent wait, so that it doesn't take its lateness for a server's silence.

**There is one back-off, and it belongs to the server.** The suspect of a failed lease is excluded from new leases for 1 s, doubling to a minute. Faults can be one-way, so any server is
excluded from its third failed lease in a row, whomever it reports. If a suspect is given a lease within about two minutes, being late doesn't end that lease, and it has longer to acknowledge it. If it is given one
while excluded, for lack of other servers, neither does silence, for up to 3 s.

Waiting clients learn of the new primary by a long poll on the coordinator, not by timing out. A false alarm costs a short chunk, and resent records. A reader that can't reach a primary
moves no lease: it has the leader ask the primary for the commit mark, as do its client's other readers for the next 10 s, and reads from the secondaries.

A lease that has been unused for a second sends keepalives only every five, until its next append or read, which sends one at
once. Only the first secondary keeps watching the primary as before, since an append to a silent primary is seen by nobody.

## Slow replies and a pause

The detector's memory of slow replies decayed during its own pause, which was [H740](bugs/H740-a-pause-shortened-a-timeout.md).
