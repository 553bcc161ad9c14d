# The control plane on VMs

## The question

**Do 50,000 separate secured clients, at the target's 1.3 records a second each, keep a p99 of 50 ms through changes of lease and through faults?** And do they with 20,000 quiet files and 10,000 consumers beside them?
One machine can't say. By [our measurements](crowds-of-clients.md), 32 cores carry about 75,000 such records a second with nothing to spare, so its queues would be the load's own.
With records of 1 KiB, the smallest cluster that has room is five coordinators, 24 servers and 16 client machines. The run at full size waits for this answer.

The same machines answer a second question, at a sixth of the full load. [A primary took 11 ms more](turns.md#what-a-primary-waited-for-in-the-large-run) than its exchange and its write needed. **Is that the commit groups on a growing log?**

## The first runs

Each is one run, on VMs of four cores, or eight for a coordinator. Their traffic went through tunnels that use those cores, and their hosts stole 10 to 20% of the CPU, or up to 60% on the worst.
A plain exchange of 46 KiB took 5 to 8 ms on average, and had a p99 of 25 to 50 ms. Leases lasted 50 s, and every record was read back and judged. None was lost, repeated or reordered.

| Commit `87badf3f`, 65,000 records a second | Measured | Goal |
|---|---|---|
| The leader's descriptors, and the packets that it took each second | 125, and 1,360 | 150 descriptors |
| Steady p50 and p99, ms | 35 and **232** | A p99 of 50 |
| From a record's arrival at its primary to its acknowledgement, mean ms | **28** | |
| A writer's first append, p50 and p99 in s | 0.36 and 2.6 | |
| The longest append with no fault, s | **4.0** | |
| The longest when a server died, a rack of four, and the leader, s | **1.5, 10.3** and 1.5 | 0.5, 1 and 2 |

So guides and fronts did take the clients off the leader. But four things were wrong.

1. **A primary held a small record for 28 ms,** on a machine that was half idle. Its disk spaced out its syncs, and a small record also waited for the batch in flight.
2. **A disk counted as spinning for its first minute,** until the probe had timed enough reads, and so it drained its log.
3. **A hand-over for age went to other servers,** so each of the lease's clients shook hands again. There were 398 of those, and 333 more for a slow disk.
4. **With 20,000 quiet files and 10,000 consumers as well, the cluster collapsed** (commit `0712236e`). About 7,000 clients started each second, and each kept its connection to a follower for ten idle seconds.
   The followers' 15,000 descriptors were full after 10 s. They then closed connections, and the clients came straight back. Each coordinator accepted 3,000 to 11,000 a second until the load ended, and 228,000 records were never acknowledged.

Loops of idle priority that kept the cores awake didn't help: the p50 was 40 ms, and the hosts took a steady 11%. We ran without them.

**The commit groups weren't what a primary waited for.** With the main job's sizes, at 21 MB/s for each server, its mean was 10.5 ms once the disk was known to be flash. The wait for a group took 0.9 ms, a group 1.4, and an exchange 4.7. That run wasn't read back.

## After the first fixes

These are one run each of the code just before `91e2b826`, on another 45 such VMs. [A crowd's lease now keeps its primary](guides.md), a full front makes clients wait, and small records go at the next turn. Failovers weren't yet paced. Every record was clean.

| | The 50,000 clients alone | With the quiet files and consumers |
|---|---|---|
| Steady p50 and p99, ms | 18 and **92** | 25 and **94** |
| The p99 of the middle client machine, and of the worst | 45 and 229 | 86 and 144 |
| The p99 of quiet files' appends, and of consumers' lag, ms | | **155** and **101** |
| A primary's mean, ms, of which a plain exchange would be | 13 and 4 | 19 and 6 |
| A writer's first append, p50 in ms | 95 | 822 |
| The leader's descriptors | 126 | **166** |
| The longest append when a server died, a rack, and the leader, s | **1.1, 1.3** and 0.5 | **4.4, 31 and 18** |

The collapse is gone. But with 20,000 files on only 24 servers, the rack's death ended about 10,000 leases at once, and the servers then finished only 500 to 1,500 handshakes a second each, with most of their cores idle. No listening queue overflowed.

## With paced failovers and quicker handshakes

[Failovers are now paced](pacing-failovers.md), and a busy server does more handshakes in each pass of its loop. **Do those cure the stall of 31 s?** That needs the same 45 machines.

They shorten it, but don't cure it. Commit `3f849708` ran twice, each time on another 45 VMs, with the quiet files and consumers.

**The first run had a storm, and has no verdict.** Its hosts were the worst that we met: a tenth of the client machines lost over half of their CPU, and a primary's mean was 30 ms. After the rack's death, clients opened 20,000 to 49,000 connections a second for 15 s.
We gave the machines back before noticing that the read-back hadn't finished, so its records weren't judged and its latencies are lost.

In the second, the hosts took 2% of the middle machine's CPU, and 45% of the worst. All 6,937,183 records were clean.

| | Measured | Goal |
|---|---|---|
| Steady p50 and p99, ms | 18 and **68** | A p99 of 50 |
| The p99 of the middle client machine, of the one at 90%, and of the worst | 44, 45 and 151 | |
| A writer's first append in a new lease, p50 and p99 in ms. These were 1.9% of appends | 25 and 161 | |
| The p99 of quiet files' appends, and of consumers' lag, ms | **115** and **119** | 50 |
| A primary's mean, ms. A plain exchange took 4.5, the wait for a commit group 1.3, and the group 1.5 | 13 | |
| The leader's descriptors | **165** | 150 |
| The longest append when a server died, a rack, and the leader, s | **0.9, 8.4** and 1.5 | 0.5, 1 and 2 |

So the control plane doesn't yet pass, and the run at full size waits. Each of these 24 servers has six times the leases and the clients that it would have there.

## What the stalls and the slowest appends wait for

**What do writers wait for during those 8.4 s, and what is the p99 when each server has only the share that it would have at full size?** On one machine the same death costs 0.3 s, so the answer depends on real round trips.
The same 45 machines run the load above with their logs, metrics and profiles kept, and then a sixth of the full load, with its sizes and retention.

On `ebff6e3a` the first load collapsed after one server's death, since one primary had reached its limit of connections. The second showed that the links' loads were uneven, but has no verdict: we ended it before its slowest reader had finished.
Both led to changes. **Do those hold on real machines?** The two loads run again, side by side, each on its own machines.

They did, in one run of `bd5f875d`, though its hosts stole under 1% of most machines' CPU. With the full number of clients the steady p99 was 37 ms, and all 8,783,321 records were clean.
The longest appends after the three faults took 1.2, 2.2 and 3.1 s, which misses the goals. We went on, since a sixth of the full load, which gives each server its real share, met them.
**Does the main job then meet its target at full size, for ten minutes?** The smallest cluster for that has 144 servers, 40 client machines, and 36 that read every chunk.

It didn't: [that run](where-the-time-goes.md#the-attempt-that-collapsed) collapsed when its leader was starved. The leader now ends fewer leases while it is slow, and guides wait for it.
**Is that enough at full size?** The cause was inferred from that run, and no smaller one showed it, so the same machines are needed again.

[It sustained the rate, and missed the p99](where-the-time-goes.md).
