# A collapse on VMs

**Chosen:** no primary gets over twice its share of clients, and a crowd keeps a primary that survives. A stalled client opens a connection only after eight times its recent replies' delay, and sends nothing that it knows will be refused.

## What happened

Commit `ebff6e3a` ran [the control plane's load](the-control-plane-on-vms.md) on 45 VMs: 50,000 secured clients, 20,000 quiet files and 10,000 consumers. Hosts stole up to 60% of some machines' CPU.
A server was killed at 90 s, and a rack at 105 s. No record was lost, but appends took up to 74 s, some were never acknowledged, and the cluster hadn't recovered when the load ended.

We had guessed that writers' failovers waited behind those of the 10,000 idle leases. **That was wrong.** The leader's log has two thirds of the busy leases ending within 0.4 s, and nearly all within 1 s, while the idle ones took 30 s. The collapse had begun before either death.

| From | What the machines' meters showed | Why |
|---|---|---|
| 80 s | One server went from 4,700 descriptors to 14,700, and took part in 57% of all appends. Its limit was 13,125 clients | With few bytes, placement goes by disks' slowness, and this server's host was quiet. Nothing counted clients |
| 105 s | The client machines had 2% of their CPU left, and each opened 2,300 connections a second | A reply that was 150 ms late cost a handshake with a secondary, and then probes. Each connection to a name also started a thread to look it up |
| 105 s | Each follower held 15,000 descriptors, and accepted 3,500 connections a second | A writer whose second guide was late went to the coordinators, even if its primary had answered meanwhile, and stopped listening to both |
| 105 s | Each dead machine got up to 5,700 packets a second for 30 s | Writers and consumers kept trying their dead primaries |

## What a waiting client sent

The stories in `retry_storms/slow_failovers.rs` slow the coordinators' disks, so that a failover takes about 2 s, and count each client's requests and its attempts to connect. These are one seed each, with 40 writers and 1 to 4 ms of latency.
*After* has the first four changes below.

| For each writer | Attempts to connect, before | After | Requests, before | After |
|---|---|---|---|---|
| A secondary is killed | 1 | **0** | 22.8 | 9.9 |
| A secondary loses power | 1 | **0** | 18.8 | 10.9 |
| The primary is killed | 8.1 | 4.4 | 22.6 | 9.7 |
| The primary loses power | 11.8 | 8.5 | 17.3 | 11.6 |

Each change removes a different kind of message, so the counts show what it gains by itself.

| Change | Gain |
|---|---|
| A lease's count of clients outlasts a stall, and its successors inherit it. A primary that had been fenced for a second reported no load, so its crowd [lost its heir](storms-of-handshakes.md#keeping-the-primary) just when failovers were slow. After a failure the heir is also kept whatever its disk costs | The one handshake at a secondary's death |
| A writer that has been refused sends no append while the primary holds its poll for the successors | 14 appends became 3 |
| After a refused connection, the back-off begins at 320 ms | 8.1 attempts became 4.4 |
| Reports of a primary are 400 ms apart, and a guide is pinged only if it doesn't answer promptly | 8 reports became 3.7, and 10.6 pings 2 |
| A wait that ends in a handshake or a probe is about eight times the slowest recent reply, up to 4 s. The lease's servers wait longer for a slow peer too, so a failover wouldn't have come much sooner | When appends of 100 ms are held up for up to 500, no writer connects |
| A follower whose lease is unsealed, or whose primary the leader can't reach either, waits for the file's version and doesn't poll | 6.6 calls to the coordinators for each consumer became 4.4, of which most are its long polls |
| A guide holds a follower's watch for 10 s, since the primary tells it if that guide stops | An idle consumer's 2 requests a second became 1.2 |
| A writer goes to the coordinators only if its primary is still silent, and goes on listening to its guides. Its file token is renewed there only in the last quarter of its life | Not measured alone |
| No primary gets over twice the mean server's clients, once it has 2,000 | In a test of placement, three idle servers of twelve get at most 2,500 of 10,000 clients each |
| A name's look-up is used again for 0.5 s | Not measured alone. It flatters the lab, whose clients share processes. A real client gains only on its retries |

## On VMs again

Commit `bd5f875d` had those changes, except for the held watches and the longer waits before probes and before renewals at the coordinators. It had others too, to placement and hand-overs. It ran once, on 45 other VMs **whose hosts were much quieter**, so this doesn't show what the changes gain. Every record was clean.

| | `ebff6e3a` | `bd5f875d` | Goal |
|---|---|---|---|
| The crowd's steady p99, ms | 391 | 37 | 50 |
| The longest append in the 15 s after a server's death, s | 74 | **1.2** | 0.5 |
| The same in the 30 s after a rack's | Some were never acknowledged | **2.2** | 1 |
| The same in the 20 s after the leader's | The same | **3.1** | 2 |
| A client machine's connections a second after the rack's death | 2,300 for 30 s | 1,050 for 1 s | |
| Crowds that kept their primary or went to its heir at a failure | 157 of 175 | 170 of 171 | |
| The leader's most descriptors with no fault | 164 | About 150 | 150 |

By when they ended, those three stalls don't belong to their faults. The first ended 1.2 s after the *rack's* death. The others followed the balancer's moves at 134 and 138 s, which sent 1,900 and 4,551 clients to one new primary in a second.
A server there does about 1,500 handshakes a second beside its work. So placement now passes over a server that has just been sent 250 new clients, and a lease that has only grown old keeps its primary more firmly the more clients it has.
In a test of placement, no server gets two of nine crowds that move together. **Those two changes haven't run on VMs.**

## A slow leader at full size

The same commit collapsed at full size with no fault, when its leader's host stole 50 to 60% of its CPU. The leader still answered heartbeats, and went on ending 40 leases a second or more for their age.
Clients began to connect to the followers at 270 s, and by 292 s throughput had fallen from 3,100 MB/s to 300, at about the rate at which leases ended. They then opened 60,000 connections a second, and the cluster took until about 430 s to recover.

We infer that guides weren't getting the successors in time, though nothing logged that. A guide gave the leader 2 s for each of two attempts, and then sent all of the lease's writers to the coordinators, whose calls wait in the same line.

| Change | Test |
|---|---|
| A guide waits for up to 20 s, in one attempt, for as long as its heartbeats are answered. It asks again if the leader's own wait for witnesses runs out | When an offer takes over 5 s, no writer calls a coordinator |
| Guides' polls for leases have their own line at the leader, and don't wait behind their token's other calls. The price is that all tokens share that line | None |

**Neither had been tried on VMs when this was written.** Nothing yet slows a crowd that has lost its guides: once the followers' accept queues drop its packets, each client takes them for dead and tries the others, the leader included.

## Real processes

`large/crowd-set-back` kills a rack under 8,000 clients, and starves them for 5 s. On five cores, which the cluster shared with its load, `ebff6e3a` passes it. So we raised its rate from 8,000 records a second to 20,000, which is all that those cores carry.
These are single runs on a busy machine, without the last change to probes and the held watches. **All three miss 50 ms.**

| | p99 before the fault, s | The longest append, s | p99 from 10 s after the starving, s | Most connections a second after the start |
|---|---|---|---|---|
| `ebff6e3a` | 18.9 | 24.1 | 7.0 | 5,665 |
| The new clients, with the old nodes | 0.7 | 10.5 | 1.1 | 2,381 |
| The new clients and nodes | 0.6 | 11.4 | 4.1 | 2,913 |

`large/crowd-at-once`, `crowd-overload`, `starved-writers` and `quiet-files` had [missed their limits](storms-of-handshakes.md#other-scenarios) on four cores that others were using. On five cores of their own, `ebff6e3a` met every limit in one run of each.
The p99 was 3 ms from 10 s after all clients had started at once, and 36 ms from 10 s after the flood.

`large/crowd-50000` ran once with `bd5f875d`, on five cores of a machine whose load average was over 100. It hasn't been run on an idle one.

| | Measured | Goal |
|---|---|---|
| The p99, ms | 15.5 | 50 |
| The leader's descriptors, and its requests a second, from 193 to 218 s | 90, and 210 | 150 and 400 |
| The longest append when a server died, a rack, and the leader, s | 0.31, **1.08** and 1.01 | 0.5, 1 and 2 |

## Not done

| Idea | Why not |
|---|---|
| Resuming TLS sessions | Nearly every handshake that is left is with a server that the client hasn't met |
| A standby connection to the heir | It doubles the servers' descriptors, which were what ran out |
| One probe for each silence | A primary that is cut off while it is slow must be reported within about 2 s, and a test caught that |
| Sending a connection's first requests with its greeting | It would save one round trip in four, but those requests would be in doubt whenever a starting node hangs up |
| An index of a memory budget's waiters | Searching them took under 4% of a follower's CPU in the collapse, and none outside it |
| Curing H44 and BP4 | [H44](bugs/H44-failovers-in-a-cold-start.md) is reproduced only on a simulated server that runs 300 steps a second. In BP4, a first freeze of 300 ms looks like a pause until it ends, and a pause may stall appends for only that long |

A sudden overload of a cluster that had been quick still costs each waiting client one handshake. A server that is at its limit of connections still refuses further clients, and no lease moves for that.

A connection that had been accepted within 500 ms at first stood in for a probe. That covered a new client's first check, and so a cut during its handshake stalled it for up to 1.9 s, where two tests allow 1 s. It now stands in for 250 ms.
