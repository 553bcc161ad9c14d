# Where the time went at full size, before guides

## The question

**With 50,000 secured writers at 3 GB/s, which appends are the slow ones, and what were the machines doing meanwhile?** [The last such run](fifty-thousand-clients.md) had a p99 of 6.7 s, and didn't trace it.
One machine can't carry this load. The smallest cluster that can is that run's, which has a rack to spare.

## The run

This is one run of `large/50000-clients-short` on commit `a8b58da3`, on the defaults, with TLS and a retention of 60 s. It had 144 servers, 40 client machines and 24 that read every chunk, all of four cores, and five coordinators of eight.
**It is short of the target's size in two ways.** The 50,000 writers shared 12,500 clients, since a leader with 20,000 descriptors takes no more. And there were no quiet files or consumers, only 300 busy files and 100 followers.

The machines were VMs on shared hosts. Their traffic went through tunnels that use their cores, and their processors differ by up to a factor of two. [The lab's page](../testing/lab/README.md#where-the-time-goes) has the commands.
**All 12,743,755 acknowledged records were judged, with no violation,** and 2,993 MB/s were acknowledged from 60 s on. Sixteen appends were told that their outcome was unknown, since retention had taken their leases while they stalled.

## The table

*Half*, *90%* and *last* are over the 40 client machines, or the 144 servers. The steady phase is from 60 to 130 s.

| | Half | 90% | Last | The limit |
|---|---|---|---|---|
| **Single appends, steady.** Over all machines, the p50 was 20.5 ms and the p99 2,410 ms | | | | |
| A client machine's p50, ms | 19.5 | 27.2 | 42.5 | 5.3 idle, and about 11 under this load |
| Its p99, ms | 429 | 4,366 | 6,917 | 25 to 50 under this load |
| **Each phase: a client machine's longest append, s** | | | | |
| Every client starts, 0 to 60 s. A writer's first append had a p50 of 0.54 and a p99 of 4.1 | 4.0 | 5.1 | 8.4 | About 0.03 |
| Steady, with no fault | 3.7 | 8.7 | 21.9 | Not measured |
| A server is killed at 130 s | 0.65 | 1.2 | 92.5 | About 0.04 |
| A rack of twelve is killed at 155 s | 1.1 | 5.4 | 82.7 | About 0.04 |
| The leader is killed at 195 s | 4.6 | 8.6 | 43.6 | 0 for an append that keeps its lease |
| **Each phase: seconds until a client machine's last stall of 1 s had ended** | | | | |
| After the server's death | 0 | 3.2 | 109 | 0 |
| After the rack's | 1.2 | 24.1 | 84.0 | 0 |
| After the leader's. Stalls were still beginning when the load ended, 35 s later | 36.1 | 37.7 | 51.9 | 0 |
| **A server, steady** | | | | |
| Computing in Tallyfs, with its system calls, % of four cores | 20 | 25 | 27 | |
| Sending and receiving in the tunnel and the kernel's threads, % | 26 | 32 | 36 | |
| Stolen by the host, % | 8 | 20 | 32 | |
| Idle while a thread waits for the disk, % | 4 | 5 | 5 | |
| Idle, waiting for the network, % | 42 | 61 | 75 | |
| The disk is busy, % of the time | 37 | 42 | 46 | |
| Written, MB/s | 81 | 114 | 150 | 2,300 alone, for a moment |
| Received, and about as much sent, MB/s | 67 | 100 | 130 | 144 on one connection |
| From a record's arrival at its primary to its acknowledgement, mean ms | 15.9 | 19.2 | 37.4 | 4.7 under this load |
| A plain exchange of 46 KiB with another server, mean ms | 4.4 | 6.6 | 10.7 | 2.5 idle |
| Its p99 is within, ms | 25 | 50 | 100 | 7.2 idle |
| **A client machine, steady** | | | | |
| Computing in the clients and their load, % | 17 | 19 | 21 | |
| Sending in the tunnel and the kernel's threads, % | 19 | 22 | 25 | |
| Stolen by the host, % | 10 | 28 | 42 | |
| Idle, waiting for answers or for the next record, % | 53 | 63 | 66 | |
| Connections opened a second, by its 312 clients | 150 | 204 | 239 | About 2, if leases lasted ten minutes |
| A plain exchange with another client machine, mean ms | 6.1 | 11.6 | 24.0 | |
| Its p99 is within, ms | 50 | 100 | 250 | |
| **The leader, steady** | | | | |
| Computing 21%, in the tunnel 21%, stolen 3% and idle 55%, with 33,000 packets a second and 13,415 descriptors | | | | |

**How the limits were counted.** An append needs an exchange with its primary, then one with each secondary at once, and one durable write. Idle, sixteen servers took 2.5 ms for an exchange and 0.3 ms for a durable write of 48 KiB, which gives 5.3 ms.
Each machine also timed twenty plain exchanges a second during the load, which gives 6.1 + 4.4 + 0.3 ms as the mean. The middle client machine's p99 for one exchange was between 25 and 50 ms, and no append can do better.
A start needs about twelve idle round trips, for two handshakes, an open and an append. A kill needs about sixteen, for a report, two log entries, a fence, an announcement, a handshake and the resend. Those two are reasoned.

So the typical append is within twice its limit under load, and **the p99 is at least 48 times its limit.** The rate is no problem: no kind of machine was more than about half busy.

| Steady appends | % of all | % of those over 50 ms | p50, ms | p99, ms |
|---|---|---|---|---|
| A writer's first in a new lease | 7.1 | 23.5 | 55 | 4,749 |
| Queued behind one of those | 2.5 | 13.3 | 966 | 8,113 |
| Mostly waiting in its producer | 1.2 | 6.8 | 567 | 2,733 |
| The rest | 89.2 | 56.4 | 19 | 651 |

## Why the last ones were last

1. **They waited for changes of lease that we made ourselves.** The leader ended 35 leases a second, so a writer changed lease about every 11 s. Of the 5,786 ends that its log shows, 4,610 were because "one of its disks is slower or busier".
   The moves bought nothing that we can see: the worst server had 4.8% of the remaining slow appends, and 4.2% of all. Each move sends a lease's writers to the leader and through a handshake, so clients opened about 4,400 connections a second in quiet times.
2. **A storm began with no fault.** At 115 s the clients' new connections rose to 25,000 a second, the followers among the coordinators accepted 3,200 a second, and the leader's packets nearly doubled. Nearly every client machine had appends stall for a second or more, until about 125 s.
   The leader's death set off a storm of the same size. The leader's log shows what began the first: each lease of a merge counted all its successors' load again, so the mean rate leapt fivefold, and 277 leases were merged in half a second.
3. **The very last were on starved client machines, which fed their own overload.** Machines 6 and 15 had 44 to 60% of their CPU stolen. Stalled clients there opened three times as many connections as others, and the machines' own CPU use rose by half.
   Machine 15 never caught up, though a plain exchange took it only 40 to 100 ms on average. These two made the longest appends after the server's and the rack's deaths. The faults themselves cost the middle machine 0.65 and 1.1 s.
4. **A primary adds about 11 ms to the 4.7 that its exchange and write need.** That mean includes the slower of two secondaries, the spacing of syncs, and the wait for a batch. We haven't divided it among them.

## What follows

The machines mostly waited, so how they coordinate has to change before their CPU does.

1. Move a lease only for lasting slowness, and price a move by its writers.
2. Let a stalled client make no more work than a healthy one: one handshake at a time, and no polling of the coordinators.
3. Take the leader out of a writer's change of lease, and out of an idle client's life. That also lifts the limit of 13,125 clients.
4. Shorten [the primary's own wait](turns.md#what-a-primary-waited-for-in-the-large-run).

The next run needs a longer retention. A lease now lasts a tenth of that, and at least 20 s, so with 60 s about 3.8% of appends would meet a new lease from age alone.

Hosts like these leave almost nothing of the 50 ms at the p99, since one plain exchange takes half of it or more. A client machine with half of its CPU stolen can't meet it whatever the cluster does.
