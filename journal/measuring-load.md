# How load is generated and measured

`bench`, `demo`, the end-to-end tests and the fault lab all drive the cluster through `crates/devtools/load`. Its figures are put
beside Kafka's and BookKeeper's, so it has to measure what their harness measures, and add as little of its own as it can.

## The timer

In an open loop, latency counts from when a record was *meant* to be sent, or a stalled system would hide its stall by
holding up the generator. But then any lateness of the generator is charged to the system, and a whole append can take
less than a millisecond. The Java harness sleeps with `parkNanos`, which has no coarse tick.

`cargo run -p tallyfs-load --example lateness` (commit `444491b` has that program) has 3,000 producers do nothing but wake. On 32 cores that were busy with
other work:

| Records/s in all | tokio's timer, p50 / p99 | A thread of our own, p50 / p99 |
|---|---|---|
| 500 | 1.08 / 2.01 ms | 0.16 / 0.35 ms |
| 5,000 | 1.08 / 2.04 ms | 0.13 / 0.80 ms |
| 50,000 | 1.11 / 2.10 ms | 0.09 / 0.19 ms |

So producers sleep on `load::Timer`, one thread with an ordered map of alarms. Its p99 depends on the machine being quiet:
an earlier run gave up to 3 ms for both timers. Spinning wasn't tried, since it takes a core from the servers being measured.

## Payloads

A payload is its length, producer and sequence number, and then a slice of a 64 MiB random pool at a place that those
decide. That is the Java harness's scheme. Making one is a copy and checking one is a comparison, so every byte is checked
and none has to be remembered.

## What the read-back checks

The Java harness asks only that every acknowledged record comes back intact, and merely counts duplicates. Tallyfs promises
more, so `verified` also needs each record once, in its writer's order, and at the offset that was acknowledged. After a
failover a reader may rightly deliver an earlier copy than the acknowledged one (S9), so where the two offsets differ the
audit reads at the acknowledged one too.

## The disk limit

The Java harness watches the free space of its own disk. `bench` may be far from the cluster's disks, so it counts three
copies of what it has sent instead. It also stops when a local cluster's disk has 2 GB left.
