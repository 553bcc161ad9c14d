# Placing leases by rate and delay

What was chosen: **rates decide how wide a file is, and delay, judged against peers, decides which disks are used. Nothing estimates a capacity.** The code is
[`servers/delays.rs`](../crates/coordinator/src/servers/delays.rs) and [`balance/`](../crates/coordinator/src/balance). It replaces [the earlier policy](widening.md).

| | The rule |
|---|---|
| Measure | A primary times each replica's sync of each batch, and reports the fourth root of the mean fourth power for each lease. It reports at once when a batch has waited 100 ms, and again each time that the wait triples. A disk's *delay* is the median of the primaries' reports of the last 1.5 s |
| Learn | A disk's *slowness* follows the cube of its delay over the median disk's, less what its load explains and less a quarter for noise. The further off a sample is, the faster it is followed. Without samples, slowness returns to 1 in about half a minute, so real appends try the disk again |
| Expect | A disk's *expected delay* is its slowness times (1 + its rate over the mean disk's) / 2. Its rate is the leader's own account, which is charged as each lease is placed |
| Place | A lease goes to the copyset with the least sum of sixth powers of expected delay. What the primary already sends to a secondary counts twice, since links fill too. Slowness also orders a reader's replicas, and weights the leases that a writer is offered |
| Move | A disk loses its busiest leases once its expected delay has been over 1.3 times the median's for long enough. A trial placement must promise a gain, and the gain that is needed rises with recent moves. A lease also moves if one link has been slow for it alone in five reports |
| Widen | A lease is split if it takes over half of the mean disk's rate, and over 8 MB/s. That floor falls for a lease whose batches take over 30 ms. A backlog doubles the number of successors |

A round looks at each disk, and at 32 leases at most. A server can report only on leases that it is the primary of, it is one voice in a median, and the busiest primary's
claims are left out of the mean rate.

## The problem

The earlier policy divided rates by an estimated capacity. On [56 VMs](../docs/many-machines.md) the estimate was twice too high, so hot files were widened seconds too late. Nothing moved a lease off a machine that was
starved but answering. Each correction of the estimate had needed another.

A prototype of this design met a p99 of 50 ms on VMs in four runs of five. But it churned, it twice got stuck, it ignored links, and it never split a lease whose own limit was under 8 MB/s.

## What went

The leader's table of capacities, with its snapping to the median and its cap on claims; the limit by CPU time; utilisation; the trial moves of backlogged leases; `saturated_at` and the rule that doubted it;
the lists of relieved disks and restless files; and the setting `busy_share`. `settle_delay`, which served as six times, is now only the interval between splits.
[The failure detector's entry](failure-detector.md) lists the detectors and dampers that went with it. The store keeps its own estimate only to size the flushes of a copy.

## The options

Commit `26d16b1` has every variant below behind an environment variable, and `be5d51b` removes the losers. Unless a row says otherwise, figures are p99 in ms from the lab, with data in memory, on VMs of eight cores that ran
one scenario each. Some of those VMs were starved, which is most of the spread.

### How much a busy disk is blamed

My first version (`42affef`) let slowness rise to 9 at any load. It left sick disks well. But at 70% of capacity it took a disk that was merely full for a sick one, emptied it, and so overloaded the next.
In one run on a busy machine, p99 was 975 and 92 leases moved in 14 s. Now the expected delay is capped at 60 ms over the typical delay, and at least at 1.4. So a busy cluster sheds load in steps.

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

## Where it stands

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

On [56 VMs](../docs/many-machines.md#placement-by-delay-on-56-vms), p99 at 2,000 MB/s was 43, 54, 45, 39 and 46.

## What is still weak

- **Unequal disks.** When a fast disk is left, slow ones get too much of its load for some seconds, since nothing knows how near they are to their limit. In a model of disks that queue, p99 is still up to 1.7 times its healthy figure after 5 s, in about half of the seeds.
  Of 24 combinations of constants, the best failed 3 seeds of 12, and unsettled an overloaded cluster. The test `unequal_disks_settle_and_are_left_one_after_another_as_they_fall_sick` fails for this, and is marked as ignored until it is mended.
- **A disk that is still sick is tried again with real appends**, and several leases may land on it before the first report. That probably explains the misses that came 45 s or more into a run, when leases begin to rotate.
- **Shared machines churn.** With a quarter of 56 VMs starved, about ten leases moved each second.
- **Bursts.** One file that takes 70 MB/s for one second in four moved 56 to 164 leases in two minutes of that model.
- **A cold start widens more files than it needs to**, since the mean rate is low until every primary has reported. They narrow after a minute.
- Free space now steers placement only in a quiet cluster. In a busy one, rebalancing has to even it out.
