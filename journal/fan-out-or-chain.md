# Fan-out or a chain

## The problem

A primary that sends each batch to both secondaries has the shortest path, but sends every byte twice. In a chain it sends to one, which
passes the batch on to the other and answers for both.

## Both were built

The chain is commit bfd8d1e, and the next commit removes it. On a quiet 32-core VM, over loopback, medians of three:

| `scripts/bench` | Fan-out | Chain |
|---|---|---|
| lone on tmpfs, p50 | 0.62 ms | 0.67 ms |
| hot on tmpfs | 1,209 MB/s | 1,180 MB/s |
| hot on tmpfs, the servers' CPU | 5.0 s/GB | 4.7 s/GB |
| lone on slow disks, p50, one run | 6.03 ms | 6.24 ms |
| hot on slow disks, one run | 95 MB/s | 97 MB/s |

Loopback has no link to fill, so it can't show the one thing that a chain is for: a single file that wants more than half of its
primary's link. Over many files every server is a primary as often as anything else, and both designs send the same bytes from each.

## On separate machines

The same commit, on six 4-core VMs with the data in memory, so that only the network counts. Three alternating runs of 3 s and 1 s:

| `tallyfs bench --files 1` | Fan-out | Chain |
|---|---|---|
| 500 writers | 181, 171, 173 MB/s | 109, 89, 92 MB/s |
| One writer of 4 KiB, p50 | 7.6, 10.1, 7.7 ms | 10.0, 14.7, 10.0 ms |

We had guessed that the chain would win the first row, since it halves what the primary sends. It lost by half, and we didn't trace
why. These links cost the machines' own cores, and carry 414 MiB/s one way but only 215 and 132 both ways at once. The middle of a chain
also passes a batch on only when it has all of it, and the lease's queue is bounded in bytes, so a longer trip lowers the rate. On a real
link that is full in one direction only, a chain could still win.

## The choice

Fan-out. Nothing here favours the chain, and it adds a network hop to every append.

It also hides what failover needs. The primary hears one answer for two replicas, so it can't tell which is slow or broken, and the
chain as built blames the first for both. With fan-out it times all three on every batch, which is how a sick disk is found.
