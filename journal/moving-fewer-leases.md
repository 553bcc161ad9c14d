# Moving fewer leases

What was chosen: **a disk is left once its slowness has lasted, and is twice as bad as what has lately passed by itself. A move is priced by its writers.**
The code is [`balance/spells.rs`](../crates/coordinator/src/balance/spells.rs) and [`servers/move_budget.rs`](../crates/coordinator/src/servers/move_budget.rs).

## The problem

In [the run at full size](where-the-time-went-before-guides.md), the leader moved 28 leases a second off "slower" disks, with no fault, and 7% of appends met a new lease. That run's meters show why the moves bought nothing.

| From 60 to 130 s, over 144 servers | |
|---|---|
| A primary's delay over 5 s, as the balancer reckons it | 30 ms at the median, 41 at the upper quartile, 55 at the ninth decile and about 90 at the worst |
| Its correlation with the same server's delay 5, 10 and 20 s later | 0.06, -0.10 and -0.07. The moves themselves may have lowered these |
| The same for stolen CPU, 1, 5 and 20 s later | 0.89, 0.64 and 0.28 |
| Appends over 50 ms on servers with under 5%, 10 to 20%, and over 30% stolen | 3.4%, 3.0% and 8.0% |

So one bad spell said almost nothing of the next five seconds, and even the starved servers answered 92% of their appends in time. The design's floor of 30 ms would have changed little, since that was the median.
It would also have kept leases on a disk whose syncs take 25 ms, which a scenario forbids. The floor stays at 10 ms.

**The storm at 115 s was ours too.** Each lease of a merge has the successors of the whole merge placed, and each placement was counted as load. A merge of 33 leases into 16 thus added about 500 leases that didn't exist.
The mean disk's rate leapt, so every other wide file seemed to have cooled. The log shows 277 leases merged within a second, among them one file's 16 into 1, and then 41 splits.

## The rules

| | |
|---|---|
| A spell | A disk has over 1.3 times the median delay. Its excess is the sum over time of the logarithm beyond that |
| Leaving | The spell has lasted 2.1 s. Its excess is twice that of the second worst spell that passed by itself in two minutes, and 0.3 times the price |
| At once | The delay is a second. Or it is seven times the median, and 200 ms times the price. Waiting for a second in every case would let a disk with a tenth of its bandwidth build a queue of seconds |
| The price | A move costs its writers, and 50 ms of its appends. The price doubles for each two average disks' worth, up to 64, or 8 for a disk with four times the median delay. The cluster earns 0.2% of its appends |
| Merges | They are charged too, and wait while the price is over 2. A file's load is compared with the mean disk's at the time, so a leap in that merges nothing. A merge's successors count once |
| `CannotReach` | It is charged too. While the price is over 2, a lease with 32 clients moves only if reports go on for that many seconds, up to ten |
| Slowness | It rises only by the lag beyond three times the median disk's swing. Before, a disk whose delay didn't fall with its rate seemed slower the less it was given, and 32 of 144 were named |
| Splits | A lease is also split above 4,000 appends a second or 1,000 clients. A burst that only makes up for a stall is no surge. The run had split a file of 7 MB/s eleven ways |

The budget is a price, so it can be exceeded. With 24 servers, where one disk has an eighth of the writers, slowness that hops away whenever it is left disturbed 0.42% of appends in the model.

## Results

`on_noisy_hosts_few_appends_meet_a_move…` runs the real registry and balancer over 48 servers with noise like that run's. Over five seeds, 0 to 0.09% of appends met a move, and no server was named.
The old rule wasn't run on that model.

The lab's runs below are one each, old beside new on four cores of a very busy machine, at 12 MB/s. So trust the counts, and not the times. The old build is `a0fdabf0`.

| | Old | New |
|---|---|---|
| `placement/noisy-wandering`: leases moved in 30 s, and the p99 in ms | 187, 176 | 7, 140 |
| `placement/noisy-lasting`, cut to 30 s: leases moved, and the p99 from 3 s after the fault | 24, 52 | 29, 77 |
| `wide/lone-small-records`: the hot file's width | Not run | 3 |

**Both builds missed the 30 ms of `noisy-lasting` there,** and the new one was worse. It leaves a starved server about a second later, by design. That scenario, and the rest of `placement/`, need a quiet machine.

## A new leader's leases

A new leader announced every unused lease again, fell behind, and failed them over. Now it counts them as announced, since each server's first heartbeat brings it all of its leases.
A lease that was granted just before the election may so be offered before a server has heard of it. That costs a refusal, or at worst a failover.

Notifications and fences share one connection to each server, and the leader's other pools keep 1,500 between them. A leader that can't open or accept a connection for want of descriptors counts that as its own lateness.

In one run of the lab's trial `plain-restart`, with 500 fake servers and 5,000 leases, the next lease came 1.4 s after the kill, with no failover. The leader then had 1,040 descriptors.
The trial with 4,000 servers and 20,000 leases couldn't be set up on four shared cores, so that size is unmeasured.

## Quiet files

The design keeps every idle lease until its age ends it. But a job that writes each of many files once would then hold its token's quota of leases for an hour, where it now holds it for a minute.
So a file gives its lease back once, and keeps the next only if it comes back within two hours, while half of each limit on leases is free.

At first such a lease stayed until its age ended it, and the simulator's check of recovery failed in several seeds of twenty, since it waits two minutes for every idle lease to end.
Now it is given back after ten idle minutes, which the simulator shortens, so that check is unchanged. A file that pauses for longer costs under one grant in ten minutes, and a finished one soon has no lease to fail over.

Idle leases also cost the busy files. These are single runs of `large/rack-under-idle-leases` on the same busy cores, in which a rack of three servers dies under 100 busy files.

| Files with idle leases | Failovers | The longest stall, ms | The p99 from 5 s after, ms |
|---|---|---|---|
| None | 53 | 183 | 15 |
| 4,000 | 1,862 | 1,112 | 76 |
