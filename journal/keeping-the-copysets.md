# Keeping the copysets through growth, drains and repair

What was chosen: a copy goes to a server that makes a [copyset](placement.md) with the two holders that stay. Rebalancing looks further only when no such move is left.
The code is [`repair/rebalance.rs`](../crates/coordinator/src/repair/rebalance.rs) and [`servers/copy_placement.rs`](../crates/coordinator/src/servers/copy_placement.rs).

## The problem

Leases are placed on about four trios for each server, so that failures seldom take all three replicas of a chunk. But rebalancing moved any chunk to any underfilled disk, and nearly every move made a new trio.
In a model of 4,000 servers and 47 million chunks, growing by a tenth raised the chance that 40 simultaneous deaths lose a chunk from 1.7% to 88%.

We had believed that repair and drains added only a few trios, since they chose a ring neighbour of one holder. They more than doubled them: the ring was drawn at random, so it was seldom the one in which the two holders are neighbours.

## The options

`cargo test --workspace --lib copyset_tests -- --nocapture` runs the real placement, scan and plans on a catalog of 400 servers. These figures are from that test with 4,000 servers in racks of 40, and 384,000 chunks.
The chance of a loss is computed from the number of trios T among n servers, as 1 − exp(−T × C(40, 3) / C(n, 3)). Before each change there were 13,403 trios, which gives 1.2%.

| Growing by a tenth, a new server takes | Trios | 40 deaths lose a chunk | Emptiest new server, over the mean | Fullest old one |
|---|---|---|---|---|
| Any chunk, as before | 108,682 | 7.3% | 0.90 | 1.02 |
| Chunks that keep a replica on a server that shares a copyset with it | 52,598 | 3.6% | 0.90 | 1.04 |
| Only chunks that end up on one of its copysets | 16,827 | 1.2% | 0.61 | 1.13 |
| **Those first, and the second kind once a scan finds none** | **17,647** | **1.2%** | **0.90** | **1.13** |

The first row grows with the number of chunks, which is why a table 120 times as large gives 88%. The other rows are bounded by the rings.

| A tenth of the servers go | Trios | 40 deaths lose a chunk | Fullest server, over the mean |
|---|---|---|---|
| Drained, as before | 32,562 | 4.1% | 1.25 |
| **Drained onto copysets** | **15,664** | **2.0%** | **1.45** |
| Lost a rack at a time and repaired, as before | 32,163 | 4.0% | 1.30 |
| **Repaired onto copysets** | **12,690** | **1.6%** | **1.49** |

The plan had been to have rebalancing call `place_copy`. That wasn't built. It walks a ring until it finds an acceptable disk, so with one new server it would take from every chunk in the cluster.
It also needs the registry's lock, and the scan runs without it. Both now get their trios from `copysets_of`.

## The cost

- Copies have fewer targets. Over five lost racks, the busiest target took 70 to 125 copies, where it had taken 42 to 63. The busiest source gives 84 to 118 either way, and budgets count in and out separately. Repair's time on a large cluster wasn't measured.
- On eight servers that did show: `repair_neither_swamps_appends_nor_is_starved_by_them` took 2.54 times the least possible time, and allows 2.5. So with up to 16 servers, where the copysets are a good part of all trios anyway, repair places copies as before.
- Disks are filled less evenly, as the last columns show.
- A scan samples 131,072 chunks for rebalancing, and not 16,384, since few of them can move to any one server.
