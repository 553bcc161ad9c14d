# Placing leases: rings for copysets, utilisation for load

**The rings are still in use, but [expected delay](placing-by-delay.md) has replaced utilisation.** The cost described here, and the example `placement_model`, are as of commit `c92d183`.

What was chosen: a lease goes to the copyset whose busiest disk would be the least busy, against [what that disk can do](disk-capacity.md). The search
tries the copysets of three lightly loaded servers, so its cost doesn't grow with the cluster. A file's leases go on different machines. The code is
[`servers/planner.rs`](../crates/coordinator/src/servers/planner.rs).

## The problem

Three wishes pull apart. Few distinct trios, so that three failures at once seldom lose a chunk. Even load, also when
300 files ask for their first lease within one heartbeat, when files are unequal, and when machines are. And no work per lease that grows with 4,000 servers.

## The choice

**Copysets come from four hashed rings.** A copyset is a server and the next two along a ring that are in other racks,
so a steady cluster of n servers has at most 4n. A server that is down is simply not in the rings, which changes only its
neighbours' copysets. Nothing is stored, and every leader gets the same rings. Stored permutations, as in the Copysets
paper, were not built: they have to be replicated, and redone as servers come and go. The price is that each outage
and each repair adds a few trios, and only repair's habit of picking ring neighbours keeps those few.

**Load is the leader's own account, not the disks' reports.** A report is a heartbeat old, so a burst would see every
disk as idle. A lease is counted as it is placed, at its share of its predecessors' rate, or at the average if the file is
new. From then on its primary reports its rate.

**A replica's cost is the fourth power of its disk's utilisation**, since an append waits for the slowest of three disks. A small linear term, divided by free
space, lets an empty disk take up to five times a full one's share while the cluster is quiet. From a utilisation of about a quarter, load decides.

**A file's leases stay apart.** A machine that has one of them costs as much as a disk at 75%. If no copyset is clear of their servers, the rings are
walked as if those servers were down. That adds trios, but only for a file that is wide enough to need most of the cluster.

## The options

`cargo run --release -p tallyfs-coordinator --example placement_model` runs the real registry and catalog with known rates. It has 48 servers in three racks at a mean
utilisation of 50%, and 300 files, each split until no lease is over a fifth of a disk. Every lease is handed over six times, and nothing else moves it. The figure is
the busiest disk's utilisation over the mean, averaged over five seeds. Commit a974f8b has all the options.

| Search | Cost | Even | Zipf 1 | Speeds of ½, 1 and 2 | Some disks empty | One file, 12 wide | 4,000 servers | Trios for each server |
|---|---|---|---|---|---|---|---|---|
| 32 copysets at random positions, as before | Bytes, summed, as before | 1.14 | 1.42 | 2.96 | 2.43 | 2.53 | 1.59 | 3.4 |
| | Utilisation, summed | 1.14 | 1.42 | 1.76 | 2.43 | 2.53 | 1.59 | 3.4 |
| | The worst of the three | 1.15 | 1.39 | 1.68 | 2.78 | 2.53 | 1.43 | 3.5 |
| | Fourth powers | 1.11 | 1.36 | 1.70 | 1.39 | 2.53 | 1.48 | 3.4 |
| 32 copysets of random servers | Fourth powers | 1.08 | 1.35 | 1.73 | 1.35 | 2.49 | 1.46 | 3.8 |
| 128 of those, at three times the cost | Fourth powers | 1.06 | 1.27 | 1.48 | 1.29 | 1.42 | 1.43 | 3.6 |
| Those of three lightly loaded servers | The worst of the three | 1.07 | 1.30 | 1.55 | 2.48 | 1.33 | 1.37 | 3.7 |
| | Eighth powers | 1.07 | 1.27 | 1.49 | 1.24 | 1.33 | 1.39 | 3.5 |
| | **Fourth powers** | **1.07** | **1.26** | **1.55** | **1.25** | **1.33** | **1.40** | **3.4** |
| Any three servers, each the best of 32 | Fourth powers | 1.03 | 1.26 | 1.43 | 1.26 | 1.47 | 1.32 | 35, and rising |

- **Keeping the copysets costs next to nothing**, which was a surprise. Giving them up gains 0 to 8%, for ten times the trios after only eight placements of each lease.
- Where the search looks matters more than the cost. A random copyset seldom has three quiet disks.
- For the one wide file, 1.33 is the least possible, since it fills 36 of the 48 servers. Without the walk round its own servers the figure is 1.91, and 1.6% of its replicas
  share a server. It was 5.4% with the old search.
- The busiest disk of a cold file's lease is on average at 1.06 times the mean with Zipf, where it was 1.12. With mixed speeds it is 1.15, where it was 1.95.
- Most of what is left is the size of a lease. Small leases level the disks, and then a large one has no hole to go in. The balancer's moves mend that afterwards.
- Placing and granting a lease takes about 30 µs with 48 servers, and 80 µs with 4,000.

## In the lab

`ladder-even.toml` and `ladder-zipf.toml` of `testing/lab/scenarios/wide/`, in steps of 25 MB/s: 3,000 writers on 300 files, and 48 servers of 40 MiB/s and 2 ms. The
runs alternated, with seeds 1 to 3, beside other work (a load average of 20 to 30 on 32 cores). The Zipf figure is the balancer's doing too.

| | The most MB/s with p99 within 50 ms | p99 at 300 MB/s, ms |
|---|---|---|
| Even, at `15503e8` | 300, 275, 275 | 50, 55, 56 |
| Even | 275, 275, 275 | 51, 51, 51 |
| Zipf 1 | 275, 275, 275 | 56, 52, 52 |

With popularity reshuffled every 3 s, two runs reached no step: the p99 was 92 and 145 ms at 150 MB/s, and they had over 100 failovers each. Both were on a
machine too busy for the load generator, so they don't say how much of that is ours.

With even popularity and a quarter of the disks at half the speed, and a quarter at twice (one run each):

| p99 in ms, at | 100 MB/s | 125 | 150 | 200 | 250 | 300 |
|---|---|---|---|---|---|---|
| `15503e8` | 41 | 52 | 66 | 121 | 190 | 449 |
| Now | 42 | 52 | 61 | 72 | 94 | 102 |

In another run, 24 servers of 21, 42 and 84 MB/s carried 9.8, 19.0 and 27.4 MB/s on average, 14 s after a cold start. That is 47, 45 and 33% of what each can do.
**A cluster that has had no traffic is placed as if its disks were equal.** The balancer moves leases only off disks that are over 30% busy, and the rest wait for their
rotation. So the first minute's p99 at a low rate is no better than before.

**A wrong guess:** that estimates within 5% of the truth were good enough to use as they came. The first ones are far rougher, and arrive in the middle of a cold start's
burst of grants. Equal disks then had 14 to 25 leases each, and the p99 at 475 MB/s was 330 ms, against 138 at `15503e8`. Now an estimate needs 3 MiB, and one
within a factor of 1.3 of the median counts as the median. They have 18 to 21.
