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

## The choice

Fan-out. Nothing here favours the chain, and it adds a network hop to every append.

It also hides what failover needs. The primary hears one answer for two replicas, so it can't tell which is slow or broken, and the
chain as built blames the first for both. With fan-out it times all three on every batch, which is how a sick disk is found.
