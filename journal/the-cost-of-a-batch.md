# The cost of a batch

## The problem

A 1 KiB record costs the servers 16 µs with 6 files, 32 with 300 and 72 with 3,000. So a request costs about 15 µs, and one lease's batch about 55. The aim was 1.75 times as many lone records a second, and **it was missed**.

## What was tried

`scripts/bench small` ran on an idle machine with 32 cores, in three alternating runs of 5 s.

| | Thousands of records a second | Servers' CPU, s/GB |
|---|---|---|
| B-trees | 240, 231, 225 | 37.4, 38.5, 38.8 |
| Hash tables for leases, links, credits, pending syncs and open replicas | 240, 253, 225 | 37.3, 36.3, 39.4 |

That is within the noise. The second build also computed [the sectors' checksums](one-sync-for-each-group.md), and recycled nothing in so short a run. The tables stay, since they are no more code, and the prototype's gained 7% on 12 shared cores.
The table of writers stays a B-tree, since clients choose its keys.

## What stands in the way

In a profile on a busy machine, the kernel had 51% of the chunkservers' time, of which 12 points were first touches of memory and 10 were waking threads. The allocator had about 6%, and `memmove` 3.5%. No function of ours had 1%.

Two prototypes were not built into the product:

- One network thread for each server cut the CPU from 36.5 to 28.2 µs a record, but raised the rate only from 177 to 184 thousand. TLS and a hot file need the second thread, so connections would have to move between threads by their load.
- Caching nothing for each batch, with hash tables, gave 203 thousand. That is the most that caching a whole commit group's buffer could gain. But the drain needs each replica's own pieces, and a shared buffer would stay in memory until its slowest replica was drained.
