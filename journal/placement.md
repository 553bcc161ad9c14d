# Placing leases: rings for copysets, lease rates for load

## The problem

Three wishes pull apart. Few distinct trios, so that three failures at once seldom lose a chunk. Even load, also when
300 files ask for their first lease within one heartbeat. And no work per lease that grows with 4,000 servers.

## The choice

**Copysets come from four hashed rings.** A copyset is a server and the next two along a ring that are in other racks,
so a steady cluster of n servers has at most 4n. A server that is down is simply not in the rings, which changes only its
neighbours' copysets. Nothing is stored, and every leader gets the same rings. Stored permutations, as in the Copysets
paper, were not built: they have to be replicated, and redone as servers come and go. The price is that each outage
and each repair adds a few trios, and only repair's habit of picking ring neighbours keeps those few.

**Load is the leader's own account, not the disks' reports.** A report is a heartbeat old, so a burst would see every
disk as idle. A lease is counted as it is placed, at the rate that its file's commit mark was last seen to move, or at the
average if the file is new. A disk's load is divided by its room, so that an empty disk takes up to five times the share
of a full one. A new file that turns out to be hot is balanced only at the next hand-overs, about a minute later.

**The best of 32 sampled copysets** is taken. Replicas and primaries on the busiest server after a burst of 300 grants, worst
of five seeds (the set-up of `a_burst_of_grants_spreads_replicas_and_primaries_evenly`, with `SAMPLES` changed):

| Servers | Even would be | 1 sample | 2 | 8 | 32 |
|---|---|---|---|---|---|
| 6 | 150 / 50 | 262 / 61 | 157 / 51 | 151 / 51 | 151 / 51 |
| 12 | 75 / 25 | 211 / 38 | 129 / 26 | 76 / 26 | 76 / 26 |
| 36 | 25 / 8.3 | 123 / 16 | 56 / 10 | 28 / 9 | 26 / 9 |
| 100 | 9 / 3 | 40 / 9 | 18 / 5 | 12 / 4 | 11 / 4 |
| 200 | 4.5 / 1.5 | 32 / 6 | 11 / 3 | 7 / 3 | 6 / 3 |

The usual two choices are not enough here. Arcs of a ring differ in length, and a server that follows a run from other
racks is in many copysets, so a blind sample is far from uniform.
