# What makes the tail on separate machines

## The problem

At 2 GB/s on 108 VMs the p99 was 59 to 112 ms, where we wanted 50, and it hardly moved with the load. We guessed at a few slow disks, from syncs timed on idle machines.

## What was measured

Only 8 and then 12 storage machines could be had, so each got the load that it would have had among 108. During each run of 8 s, every one of them also timed a plain sync and a plain TCP
exchange, and counted its stolen CPU time. [runs-on-many-machines.md](runs-on-many-machines.md#the-slowest-machine-makes-the-tail) has the plot.

| Suspect | What was seen | Verdict |
|---|---|---|
| Certain disks are slow | Over nine runs the p99 was 1.3 to 2.9 times that of the slowest machine's plain sync. But six different machines were the slowest | Half right |
| Hosts take the cores away | In seven of the nine, the slowest machine had the most time stolen. The worst run, 90 ms, had one machine at 52% | The usual cause |
| A disk stalls | One run with the earlier write path had 81 ms, with little stolen, and one machine's plain sync at 53 | Now and then |
| The network | With the data in memory the p99 was 14 to 23 ms. A plain exchange had a p99 of 8 to 17 ms, and about one segment in 10,000 was sent again | The floor |
| The new write path | Its first two runs had 73 and 54 ms, where the old one had twice had 19, and we suspected it. Three alternating pairs then gave 25, 23 and 33 ms against the old one's 28, 29 and 81 | No |

Single appends weren't traced, so this is a correlation between runs, and a control in memory. One run on such machines says little: the same code and load gave 23 ms and 73 within three minutes.

## The choice

Nothing was changed. The tail is the price of waiting for all three replicas, on machines of which one or two in a dozen are starved at any moment. These were weighed on paper only:

- **Acknowledging at two of three** would hide it, and give up the promise of three copies.
- **Ending a lease for a replica that is merely 50 ms late.** A failover stalls a file for about 100 ms, and the slow machine had changed by the next run, half a minute later.
- **Having placement weigh the sync times that heartbeats already carry** is cheap, and would help with a machine that stays slow. Leases last a minute, so it is too slow for these.

That the same cause made the tail at 108 machines is an inference. It fits, since more machines can only make the slowest one slower.
