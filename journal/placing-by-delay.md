# Placing leases by rate and delay

What was chosen: **rates decide how wide a file is, and delay, judged against peers, decides which disks are used. Nothing estimates a capacity.** The code is
[`servers/delays.rs`](../crates/coordinator/src/servers/delays.rs) and [`balance/`](../crates/coordinator/src/balance). It replaces [the earlier policy](widening.md).
[A later entry](moving-fewer-leases.md) replaces its rule for moves, and its budget.

| | The rule |
|---|---|
| Measure | A primary times each replica's sync of each batch, and reports the fourth root of the mean fourth power for each lease. It reports at once when a batch has waited 100 ms, and again each time that the wait triples. A disk's *delay* is the median of the primaries' reports of the last 1.5 s |
| Learn | A disk's *slowness* follows the value with which its expected delay would match the delay that it has, beside the median disk's. So a disk that keeps up only at half its peers' rate keeps a slowness of about 2. In a busy cluster a difference in delay counts for less. Without samples, slowness returns towards 1, and after about half a minute the disk has room for a light lease, which tries it again |
| Expect | A disk's *expected delay* is its slowness times (0.2 + 0.8 × its rate over the mean disk's). Its rate is the leader's own account, which is charged as each lease is placed. The *even delay* is what every disk would have if the load were shared out perfectly |
| Place | A lease goes to the copyset with the least sum of sixth powers of expected delay. The copysets step round a server that is above the even delay when idle, or is at its limit of leases. What the primary already sends to a secondary counts twice, since links fill too. Slowness also orders a reader's replicas, and weights the leases that a writer is offered |
| Move | A disk loses its busiest leases once its *measured* delay has been over 1.3 times the median's for more than a second, or at once at seven times. It loses them until its expected delay is about the even one. A trial placement must promise a gain, and the gain that is needed rises with recent moves. A lease also moves if one link has been slow for it alone in five reports |
| Widen | A lease is split if it takes over half of the mean disk's rate, and over 8 MB/s. That floor falls for a lease whose batches take over 30 ms. A backlog doubles the number of successors |

A round looks at each disk, and at 32 leases at most. A server can report only on leases that it is the primary of, it is one voice in a median, and the busiest primary's
claims are left out of the mean rate.

## The problem

The earlier policy divided rates by an estimated capacity. On [56 VMs](runs-on-many-machines.md) the estimate was twice too high, so hot files were widened seconds too late. Nothing moved a lease off a machine that was
starved but answering. Each correction of the estimate had needed another.

A prototype of this design met a p99 of 50 ms on VMs in four runs of five. But it churned, it twice got stuck, it ignored links, and it never split a lease whose own limit was under 8 MB/s.

## What went

The leader's table of capacities, with its snapping to the median and its cap on claims; the limit by CPU time; utilisation; the trial moves of backlogged leases; `saturated_at` and the rule that doubted it;
the lists of relieved disks and restless files; and the setting `busy_share`. `settle_delay`, which served as six times, is now only the interval between splits.
[The failure detector's entry](failure-detector.md) lists the detectors and dampers that went with it. The store keeps its own estimate only to size the flushes of a copy.

## The first version's options

Commit `26d16b1` has every variant below behind an environment variable, and `be5d51b` removes the losers. Unless a row says otherwise, figures are p99 in ms from the lab, with data in memory, on VMs of eight cores that ran
one scenario each. Some of those VMs were starved, which is most of the spread.

### How much a busy disk is blamed

My first version (`42affef`) let slowness rise to 9 at any load. It left sick disks well. But at 70% of capacity it took a disk that was merely full for a sick one, emptied it, and so overloaded the next.
In one run on a busy machine, p99 was 975 and 92 leases moved in 14 s. So the expected delay was capped at 60 ms over the typical delay, and at least at 1.4. A busy cluster then shed load in steps. The second version has no cap.

| At 70% of capacity | p99 | Moves in 14 s |
|---|---|---|
| The earlier policy | 375, 88 | 0, 0 |
| A cap of 60 ms | 89 to 106, in six runs | 0 to 5 |
| A cap of 90 ms | 104 to 177, in nine | 6 to 41 |

The prototype instead froze the slowness of any disk with far more than the mean load. I believe that this is how it got stuck, though I didn't trace it: a fast disk always has more than the mean, so it could never be found sick.
I tried a smooth form of that guard, in which a *rise* in load explains extra delay (`X_SURGE`). It saved a few moves under steady load, gained nothing after a reshuffle, and went.

### Noise

| Zipf load on 24 equal disks | Moves in 20 s of steady load |
|---|---|
| Every sample counts | 25, 23, 26 |
| A quarter or so is put down to noise | 5, 5, 4 |
| The earlier policy | 2, 1, 2 |

| Bursty writers on twelve disks | Moves in 15 s |
|---|---|
| Move as soon as a disk is over the limit | 18, 22, 26 |
| Move once its excess has added up (`d71f441`) | 2, 5, 2 |

That sum replaced a timer for retries, since a disk whose trials fail starts again from zero. The power matters too. With the square, three mildly sick servers of 24 kept a few leases, and p99 was 31, 39 and 49 against a healthy 27 to 36.
With the cube it was 30, 31 and 33. The fourth and fifth powers did no better, and churned more.

### The median, or all reports but the worst

A server that loses 1% of its packets stalls too few batches for most primaries to see it. Pooling all reports but the worst (`X_POOL`) found it within 12 s in every run, and the median seldom does. Its p99 was within 1.3 times the healthy figure either way.
But on 56 VMs, of which a quarter were starved, pooling gave a p99 of 74, 84 and 94, and the median 54, 57 and 61, in single runs with other settings varied too. I think that starved primaries were blaming their secondaries. The median was kept, so **a lossy server usually isn't named.**

### What a sick disk has been sent

No lease is fenced for slowness any more, so whatever a disk was sent before its leases moved has to drain through it. I had not expected that to matter.

| From 3 s after the fault | Syncs of 500 ms | A tenth of the bandwidth |
|---|---|---|
| Reports once a second | 5,974, 3,692, 8,805 | 127, 86, 637 |
| A long wait is reported at once (`1693515`), and leases [close early](early-hand-overs.md) | 63, 52, 3,129 | 22, 22, 23 |

The store gives such a disk about 4 MiB at a time, so it drains at about 6 MB/s. That is what is left to mend.

### The budget

The prototype had a quota of moves, which churn could use up just before a disk fell sick. Here the budget is a price. The gain that a move must promise doubles for each time that every lease has lately moved, and a move that promised much counts for little.
I didn't build the quota again to compare.

## The second version

The first version failed its own test of unequal disks in 64 seeds of 100, and 24 combinations of its constants didn't help. A trace of every disk's rate, delay and slowness showed three causes.

1. **It forgot what it had learned.** Slowness followed the delay alone. Once a disk of half the speed had shed enough to keep up, it looked normal, was given more, fell behind, and was emptied. Each such move overloaded the next slow disk.
2. **Fast disks couldn't be reached.** With four sick servers of 24, about four copysets in ten had one of them and were rejected. Fast disks that were mostly in those copysets stayed at half the load of others. I had blamed the model of delay for this, and the rings were the cause.
3. **A prediction moved leases.** A disk whose expected delay was high lost leases even if its real delay was fine.

Commit `d8c3771` has most of the variants behind environment variables, and the model that compared them: Poisson appends, disks that sync in batches, and the real registry and balancer. Its traces look like the lab's, and a run takes a fraction of a second.
It has no links, no CPU and no drain after a hand-over. **The second version has not been run on separate machines.**

| In that model, over 24 seeds | First version: median p99 (worst), and mean moves | Second version |
|---|---|---|
| Steady load on twelve equal disks, for 32 s | 17 (17), 1.2 | 17 (19), 0 |
| The same, with stalls of about 15 ms, once a second on a quarter of the servers | 22 (36), 46 | 23 (36), 16 |
| Unequal disks, from 50 s to 150 | 31 (32), 49 | 26 (26), 7 |
| Equal disks at 66% of their bandwidth, for 24 s | 79 (319), 44 | 57 (106), 9 |
| The same at 85% | 2,294 (5,821), 51 | 858 (6,612), 24 |
| Unequal disks at 65%, from 20 s to 40 | 112 (634), 39 | 82 (501), 17 |
| Three reshuffles in 15 s | 34 (42), 15 | 35 (43), 21 |
| 28 shared machines that stall four times as often, for 17 s | 42 (52), 95 | 43 (60), 86 |
| The test of unequal disks: seeds of 100 that fail | 64 | 3, each for a move between 30 s and 60 |

Each of these was compared at the point where it came up, so the rows don't share one baseline.

| Option | Result | |
|---|---|---|
| Copysets step round slow servers | p99 after the fourth fault was too high in no seed of 36, against about a third of them | Kept. It replaced the separate search for a way round a slow server |
| Slowness jumps to its sample when a smoothed delay passes a limit, as TCP's window does | 92 moves at 66%, against 12. It isn't in the commit | Went |
| Slowness follows a sample faster the further off it is | 155 moves on shared machines, against 102 with plain and somewhat longer time constants | Went |
| A cap on the expected delay, and a memory of each disk's peak rate | The cap gained nothing once a busy cluster scaled delays down. The memory saved about a tenth of the moves, and left sick disks later | Went |
| The pull under saturation, and the median as the standard | Unequal disks at 65% had a p99 of 461 in their first 20 s and 77 after, against 263 and 70 with the even delay | The even delay replaced both |
| Holding slowness under light load | It is now what every sample does | Went as a rule |
| Busyness from the median disk, and not the upper quartile | An overloaded cluster emptied some disk in 11 seeds of 24, against 1 | The quartile was kept |
| A move needs more than a second of overload | 18 moves with stalls, against 40. Leaving a mildly sick disk takes up to a second longer | Kept |
| A left disk is tried again once it has room for any lease, and not once it is no longer named | With four lasting faults, 0 of 360 periods of 10 s missed 1.5 times the healthy p99, against 7 | Kept. The first lease to fit is a light one |
| The upper quartile of the primaries' reports, and not their median | A lossy server was named 60% of the time, against 20%, but shared machines moved a third more. Pooling all but the worst report was alike | The median was kept |
| The cost of links, and the rule for a slow link | The model has no links, so it can't judge them. Each has a test, and each answers something seen on VMs | Kept, on thin evidence |

### In the lab

These ran on ten cores of a machine that was very busy, with the policy of `6ca89f1`. There was no time for three runs of each, so **every run of that policy is listed, and most figures rest on one.** None had a failover, and only the overloaded slow disks stored anything twice (0.01%, as with the first version).

| | Healthy p99 | p99 from 3 s after | |
|---|---|---|---|
| Syncs of 25 ms; of 100 ms | 22; 22 | 23; 22 | Met |
| A tenth of its bandwidth, twice | 23, 22 | 23, 22 | Met. The longest stall was 954 ms, and then 1,075 |
| 20 ms further away, twice | 22, 21 | 23, 23 | Met |
| Starved; freezes | 22; 22 | 22; 23 | Met |
| 1% loss | 23 | 24 | Met, but it **wasn't left** |
| Three slow servers of 24 | 29 | 33 | Met, but two leases moved before the fault, where the scenario allows none |
| Overload, closed loop | | | 161 MB/s of 168, and 48 of 50 on slow disks |

The longer scenarios got worse on the same day, with either version, and I first blamed the policy. The trace showed single disks stalling for one or two seconds, from about 35 s on. The lab had begun to charge for cold reads,
and the stalls went when I turned scrubbing off in a build. So **a scrub holds up appends enough to have a disk left.** That is for the disk's queue to mend, and these scenarios miss their limits until it does.

| | First version, with scrubs | Second, with scrubs | Second, without |
|---|---|---|---|
| Equal disks: leases ended from 10 s to 42 | 0 | **22**, and 0 | 0 |
| Unequal disks: p99, and leases ended from 30 s to 42 | 78, 58 | **56, 39** | 40, **10**; and 41, **6** |
| Four faults in turn: the healthy p99, and p99 from 5 s after each | 30: 32, 31, 44, 72 | 27: 31, 34, **94, 50** | 27: 27, 29, 29, 29 |
| Two other seeds of that | | | 27: 32, 30, 29, 31; and 28: 34, 33, 30, 30 |

Before the lab charged for reads, the first version had a p99 of 41 and ended 6 leases on unequal disks, and met the limit after all eight faults of two seeds, on the same machine. So **the lab hasn't shown the gain that the model does.**

## Where the first version stood

These are the scenarios of `testing/lab/scenarios/placement/` at `541baef`, three runs each on those VMs, as the median and then the worst.

| One server of twelve, at a third of capacity | Healthy | From 3 s after | |
|---|---|---|---|
| Syncs of 25 ms | 22 | 24 (25) | Met |
| Syncs of 100 ms | 23 | 27 (27) | Met |
| Syncs of 500 ms | 24 | 63 (3,129) | **Missed** |
| A tenth of its bandwidth | 21 | 22 (23) | Met |
| 20 ms further away | 23 | 25 (35) | Met |
| 50 ms further away | 28 | 26 (66) | Met |
| 1% loss | 22 | 23 (40) | Met, but it was neither left nor named |
| Starved | 21 | 27 (27) | Met, barely |
| Freezes | 23 | 28 (31) | Met |
| Syncs of 25 ms, with records of 1 KiB | 19 | 17 (18) | Met |
| Three slow servers of 24 | 29 | 36 (48) | Met, barely |

The aim is 1.3 times the healthy figure. None of those 33 runs had a failover or a duplicate.

| | Result | |
|---|---|---|
| Steady load on equal disks, from 10 s to 42 | 0, 0 and 4 leases ended | Met |
| Unequal disks | p99 47 (73), against the earlier policy's 40. From 30 s to 42, 3 (4) leases ended | Within a fifth, but **not quite settled** |
| Four faults in turn on unequal disks, ten seeds | Within 1.5 times after 31 of 40 faults. The worst was 101 against 33. It was never stuck | **Missed** in six seeds, four of them on starved VMs |
| Overload, closed loop | 160 to 162 MB/s, where the disks allow 168 | Met |
| A kill, at 70% | A stall of 96 (321) | Met |
| A pause, at 70% | A stall of 271 (272) | Met |
| 2% loss everywhere | 1, 1 and 65 failovers, on starved VMs | **One storm** |
| Every disk takes 500 ms to sync | No failover, but appends time out, and 4 to 12% is stored twice | **Missed**, for the store's window |

The older scenarios were run once each at `108bb70`, on a busy machine at a high priority. All 27 fault scenarios passed at full rates but `bad-sectors`, in which a sector that went bad at 10 s was found only at 20 s.
Four more runs passed, as did four of the earlier code, which found such sectors as late. `swamped-disk`, both floods and `hand-overs` passed. In `wide/`, `cold-start` had a p99 of 34, and one file flat out took 553 MB/s against 570 for a hundred.
`reshuffle` missed its 50 ms, as it did before. The earlier code had 809 failovers in `all-disks-slow`, and stored 45% twice.

On [56 VMs](runs-on-many-machines.md#placement-by-delay-on-56-vms), p99 at 2,000 MB/s was 43, 54, 45, 39 and 46.

## What is still weak

- **A server that loses 1% of its packets** sheds some leases, but is seldom left or named. Its p99 stays within the limit.
- **A disk that stalls for two seconds is left for half a minute**, as if it were sick. Shared machines therefore still churn, and so does a store whose scrubs hold up appends.
- **Unequal disks still end a few leases after 30 s**, 6 to 10 in 12 s in the lab. In the model that happens when a disk's delay stays close to the limit and noise takes it over.
- **Near saturation, a cold start can build queues of seconds** before the slow disks are known.
- **Bursts.** In the first version, one file that took 70 MB/s for one second in four moved 56 to 164 leases in two minutes of a model. That wasn't measured again.
- **A cold start widens more files than it needs to**, since the mean rate is low until every primary has reported. They narrow after a minute.
- Free space steers placement only in a quiet cluster. In a busy one, rebalancing has to even it out.
