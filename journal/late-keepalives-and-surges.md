# Late keepalives, and surges that were split too narrowly

**Chosen.** A peer isn't *late* while its batches or its replies keep arriving, however long a keepalive has waited. A lease whose rate has just leapt is split as if disks took a quarter of what they do.
Nothing was changed for tails, which fall behind on a starved machine and don't stick. **A cold start at full size still often takes over 1 s, and a reshuffle often over 200 ms.**

## The problem

On [56 VMs](runs-on-many-machines.md), half of the cold starts had 20 to 92 failovers, p99 after a reshuffle was up to 260 ms, and tails seemed to lose records. With 2% loss everywhere, one run in three had a storm.

## How it was traced

A throwaway patch logged every keepalive that took over 50 ms, what else had come from that peer meanwhile, and how late the server's own tasks ran. A separate process on each VM timed UDP echoes to every server,
and sampled the CPU and the stacks of blocked threads. There were 32 runs of 4 to 20 s, all with 3,000 clients, on 21, 28 and 56 servers. Traffic went through tunnels that use the VMs' cores.

## Why a server was late

| Guess | What the trace showed |
|---|---|
| Keepalives queue behind accepts and handshakes | No. A server's tasks were at most 102 ms late in twelve runs on 56 servers, and 58 ms in seven on 21. The failovers had also come 0.6 to 1.8 s after the first split, when the backlog was being sent, and not while clients connected |
| The accused or the accuser is starved | Not in the cases that we read. The accused had idle cores, and its other peers got their answers |
| The link between the two is congested | Yes. UDP echoes of the other process were often as late on that pair, and only on that pair. While 34 of the 41 keepalives that took 100 ms or more on 56 servers waited, data from that peer kept arriving |

So the detector judged the delay of one message, where it was meant to judge silence. A server has dozens of busy links, and two late ones within 250 ms ended all its leases.

**The storm itself didn't recur on the VMs, under either rule.** Six cold starts on 56 servers with the old rule, six with the new, and 14 on 21 servers had no failover: single keepalives took up to 393 ms, but no server was late to two peers at once.
So that the earlier storms had this cause is an inference. The lab does reproduce storms, with `placement/loss-everywhere.toml`, on ten reserved cores of a busy machine:

| Rule | Failovers in a minute | Times that two witnesses ended all of a server's leases |
|---|---|---|
| A late keepalive is enough | 85, 57, 0 | 3, 2, 0 |
| Nothing else may have arrived either | 0, 8, 3 | 0, 0, 0 |

Eight of the eleven that remain were servers that didn't acknowledge a new lease in 0.3 s, and three were one link that was silent for 0.4 s.

A real fault is noticed no later. These are the longest appends of every run, in ms. **The rest of the machine was at a load of 90 to 180, and both rules missed the 100 ms that a kill is allowed.**
In the run of 1,567 ms, the load generator's own timers were 294 ms late.

| Rule | `pause-busiest`, which is allowed 300 | `kill-busiest` |
|---|---|---|
| A late keepalive is enough | 299, 288, 287, 273 | 171, 117, 114 |
| Nothing else may have arrived either | 325, 284, 299, 288, 242, 1,567, 277 | 143, 118, 117, 145, 108, 93 |

These were decided by reasoning alone:

- **Other traffic excuses lateness, but not silence.** The draft that ran on the VMs let it excuse both. But a server's batches don't show that we can reach it, so a firewall that works one way would have taken 2 s to notice, and not 0.4.
- **The leader doesn't ping the suspect.** That would add a wait to every pause, and there is no time to spare within 300 ms.
- **The reporter of a failure stays self-declared.** A certificate names a role and not a machine, and a liar needs no second witness, since it can report a server gone.

## What a cold start waits for

The leader's four cores are full for 0.3 to 0.6 s, over half of that in the kernel, while 3,000 clients connect, open their files and ask for leases. The records that fell due meanwhile are then sent at once.
The longest append took 0.76 to 1.58 s in the twelve runs on 56 servers, and was under 1 s in three. Where it was longest, either the leader was slowest, or one machine's link was full, or a client machine had 45% of its CPU stolen.
Enlarging the load generator's table of files beforehand made no difference that we could see.

## Why a reshuffle was slow

A primary reports a surge each time that its rate doubles, so a lease is split by the first report that passes the split rate, however high the rate is going. On 56 servers, a file that leapt to 310 MB/s was split in three,
all three times, after 0.1 s. Each successor then had about 100 MB/s, which fills a link, for the second that must pass between splits, and p99 was 2,560, 997 and 636 ms. A cold start doesn't have this fault, since the mean disk's rate is still near zero,
and the first split is in 7 to 16. So a surge is now sized more nearly as it is there.

On 28 servers, which allow ten successors, the hottest file leapt to 275 MB/s three times in each of six alternating runs:

| A surge is split | Its first split | Split again | p99 in the next 3 s, ms | Leases at the end |
|---|---|---|---|---|
| By its rate | In 3 to 10 | 7 times of 9 | 804, 226, 161; 325, 132, 131; 158, 351, 159 | 416, 389, 398 |
| **For a quarter of the mean disk's rate** | In 10 | Never | 127, 255, 137; 108, 392, 121; 235, 69, 268 | 443, 424, 439 |

The mean fell from 272 to 190 ms, which nine samples don't establish, and each side was within 200 ms five times. What is left includes the first 0.2 s, in which every writer opens a file and connects twice.
A shorter time between splits wasn't tried, because a successor has no rate for its first half second, and each split makes its writers connect again. The change hasn't been run on 56 servers.

## Tails

The lab's tail leaves a file 2 s after a reshuffle, and what it then lacks that is over a second old counts as never received. That happened to four tails in eight runs with reshuffles, and each was still delivering 20 to 170 MB/s in its last second.
Two were on a client machine with 47% of its CPU stolen, whose appends took seconds too. The other two followed a file that had just leapt from 10 to 275 MB/s, and had been split too narrowly. So an infinite lag means that a tail was over a second behind.
