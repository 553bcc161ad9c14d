# Pacing failovers

**Chosen:** only a waiting writer's failover begins at once. The rest take turns, whose number follows their delay. A stopping server's hand-overs take the same turns.

## The problem

A rack's death under 20,000 open files stalled appends for about 2 s, though [a lease that a client asked about](failing-over-together.md#taking-turns) already began at once.

We profiled a quarter of that, on four cores. The 3,110 failovers took 0.9 s, during which the leader used one core, or 0.3 ms for each lease with its ordinary work. No function had a seventh of that, and system calls had about a tenth.
Fences, notifications, reports and log entries were already shared: a story of 800 leases takes 165 entries, finalizing included. A fence needs no durable write of its own. So more sharing would have gained little, and the time went in queues:

| Cause | Change |
|---|---|
| A follower's long poll counted as a client that asks. So a fifth of all leases began at once, ahead of any writer | A reader's lease only goes to the head of the queue |
| Each followed lease got a successor, with three notifications and a follower's look-up | Under a backlog, an idle lease gets one only for a writer |
| 512 were always under way, and each of a writer's visits to the leader waited behind those | 128 begin. The number doubles in each round that takes at most 15 ms more than the quickest failover, and halves otherwise, between 32 and 512 |
| A new writer was offered a lease whose failure had been reported, and had to fail on it first | It waits for the successor |
| A second dead server wasn't suspected until one of its leases had a turn, and got successors meanwhile | Each server's first failover begins at once |

A fixed 128 [had been too few between VMs](failing-over-together.md#taking-turns), where a round trip is long. The comparison with the quickest failover is meant to let the number rise there, but that hasn't been run.

## Measurements

These are alternating runs of `large/20000-files-rack`, on 32 quiet cores and tmpfs. Each had 13,600 failovers, and checked clean. The changes weren't measured apart.

| In ms | `87badf3f` | With the changes |
|---|---|---|
| The longest append | 2,029, 1,662, 2,036 | **260, 293, 234** |
| Followers' lag at the p99, in the first 2 s | 2,276, 2,002, 2,263 | 360, 342, 345 |
| Appends' p99, from 1 to 5 s after the death. Before it, that was 10 | 1,581, 940, 1,609 | 190, 185, 180 |
| The same from 5 to 10 s | 41, 23, 43 | 40, 38, 34 |
| Until the last idle lease has ended | About 2,700 | About 6,000 |

The price is the last row: an idle lease's open chunk has two replicas for 3 s longer. Its finished chunks wait five minutes anyway.

A later run of `ebff6e3a`, on an idle EPYC VM with 32 cores, had a longest append of 581 ms and followers' lag of 1.1 s. **Its p99 from 5 to 10 s was 56 ms, which misses 50.** So that target is met only narrowly, or not at all.
The seals of 13,600 leases are still being finalized then, 64 at a time. Letting that number follow the leader's delay, as the failovers' does, is the next thing to try.

**It gains nothing where the CPU is already used up.** With 5,000 files on four cores that the steady load kept 90% busy, one run of each had a longest append of 955 ms before and 941 after, and the p99 stayed high for longer.
That pair is no fair comparison, since the new build was incremental, and its p99 before the death was 75 ms against 29.

## Restarts

`large/every-node-restarts` stops each node with SIGTERM. With 1,500 leases on a server, the leader had them all handed over at once, and an append waited 1.2 s on four cores, since a primary takes no appends from when it hears of the hand-over.
Now a lease serves until its turn. That makes the whole stop longer, and a server gave up after 3 s, which fails the rest over and copies their chunks. It now gives up 3 s after its latest hand-over, or after 12 s in all.

That first run also had one failover, and the coordinators' restarts cost 125 ms at most. An unoptimised build with the change, a fifth of the quiet files and a tenth of the rate had no failover and no copy, and its longest append took 822 ms.
Three optimised runs at full size, each on five cores of a busy machine, had no failover and no copy. Their longest appends took 184, 138 and 310 ms. The first was of `ebff6e3a`, and the others of `bd5f875d`.

**The 17 copies that a restart once seemed to cause on a slow disk were rebalancing.** We had guessed at hand-overs that outlasted the 3 s. But that case first gives each server an empty disk, which it takes for too small to be filled.
In a later run those disks got 58 replicas, while 53 copies were counted and no lease failed over. Without them there was no copy. Once they had been filled, four restarts that each moved a log off a disk of 10 MB/s, in 6 to 13 s, copied nothing.

## Not done

| Idea | Why not |
|---|---|
| Make an idle lease's seal final with its dead disk as a holder, and copy nothing | It would save most of the servers' work, about 1 ms for each lease. But the short chunk would have to keep its lease's version, which S11 reserves for whole chunks |
| Give turns to the leases that a server's registration ends | The catalog ends them all in one entry. So a server that restarts before the queue has drained still causes a burst |
| Have an idle primary tell its secondaries its commit mark | Its heartbeat tells the leader within a second anyway. In a cluster of three, this would help only a file whose last append came 0.1 to 1 s before the death, and a busy file's last batch would stay in doubt |
