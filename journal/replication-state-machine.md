# Replication as one state machine for each disk

**Chosen.** The `replication` crate has a `Shard`, which holds every lease on one disk. It has no tokio, lock or clock, and depends only on `protocol` and `bytes`.
That a sync has returned is an input like any other. The chunkserver is its driver: a connection's task verifies what it receives and applies it under the shard's
one lock, and one task for each disk carries out the results. Memory is bounded by one rule, a dynamic threshold.

## The problem

A lease had two locks, two semaphores, three notifiers and a task with a timer. An acknowledgement went through three callbacks, on a disk's thread or a connection's.
Rule S4 was held by a lock guard that was passed around inside a struct. None of that could be tested without a simulated cluster, and the model checked its own copy of the rules.
Each lease also sent its batches alone, so nothing knew when a burst had ended and the disk could be given one write.

## Who touches the shard

*A task that owns the shard and reads a channel* is the plainest single owner. We worked it through on paper, and didn't build it. Every question becomes a message and a reply: a read's
barrier, a fence, a heartbeat's reports and the metrics. A second seal must also know that a fenced replica's writes are in the store's queue before it examines the disk (S13).

We took Quinn's arrangement instead. Whichever task has an input locks the shard and applies it, and any write that results joins the store's queue before the lock is released, which is S4's
"one step". Only the disk's task polls for actions, and a primary cuts its batches at that poll. So whatever arrives between two turns of that task shares batches, packets and one call of `submit`.
Checksums are verified before the lock is taken, so no payload is read under it, except to join frames of under 2 KiB.

**Reads and fences leave nothing in the shard.** A read is a round number that its task holds, and polls with. A client that hangs up therefore needs no cancelling, and can't make a shard grow.

**There is one timer for a shard,** not one for a lease. It ticks every 100 ms while any batch is in flight, every second while none is, and never on a disk that has no primary.

Each lease still has one task for each peer that it watches, which belongs to the failure detector.

## Credits

A primary had three limits: 16 MiB for a lease, 32 MiB for the server, and 512 KiB that each lease had to itself. They are now one setting and one rule: a lease gets more while it holds less than
is still free. A lone hot lease gets 16 MiB as before, *n* of them get a share of 32 MiB / (*n* + 1) each, and a lease that holds under 256 KiB never waits. The smallest holder is served first.
The same rule shares a secondary's memory between its disks, so a hung disk holds at most half, and a server with one disk holds 128 MiB where it held 256.

The `MemoryBudget` that bounds payloads has nearly this rule, but weighs the sender as well as the file. With 3,000 senders, one stuck file could then take all of it.

**A payload is reserved in two parts.** It used to be reserved whole once 64 KiB had arrived, so 43 senders that stopped there filled their principal's share for a second. Charging every piece as it arrives
[can deadlock](fair-shares.md#payloads). Now the first 320 KiB are reserved alone, but only within a quarter of the budget, and the rest once they have arrived. It takes about 115 such senders to fill the share, by calculation, and a test has 80
that hold up nobody. The gain is small, since a sender can still stop one byte from the end.

## The model

A real replica in each model state would have put three heap-allocated queues in each of ten million states. But a real replica has only a few dozen states in so short a log. The model finds them all once,
and a state holds the number of one. The commit mark and the answer to a read are functions of what the primary has heard, so a real `Inflights` and a real `Shard` are told that afresh.
The model visits 10,487,726 states of freshness and 8,958,085 of repair, where its own copies gave 10.5 and 9.0 million, and all 15 shortcuts still break a promise.
So does a real `Inflights` that is edited to commit on two syncs. The model doesn't drive the sequencer, hand-overs or failed syncs. The transcripts and the simulator do.

## Threads

**A chunkserver now has one more network thread than it has disks, and at most four.** It had four. These are medians of three alternating runs of 1 to 1.5 s, with six servers and the load on ten cores,
on tmpfs. **The rest of the machine was overloaded**, and the store was an early build of the log, so only the differences within a row mean anything.

| | 1 thread | 2 threads | 4 threads | 15503e8, with 2 |
|---|---|---|---|---|
| `small`: records a second | 160,000 | 150,000 | 130,000 | 161,000 |
| `small`: servers' CPU, s/GB | 30.8 | 34.2 | 40.2 | 31.2 |
| `hot`: MB/s | 550 | 689 | 680 | 1,078 |
| `orchard`: MB/s; CPU, s/GB | 1,000; 7.7 | 991; 7.6 | 940; 8.2 | 1,102; 6.2 |
| `lone`: median, ms | 0.43 | 0.45 | 0.43 | 0.39 |

The second thread gives a hot file a quarter more, and costs small records a ninth more CPU. The third and fourth gave nothing, and cost a sixth more again, in all three runs.

Nothing here beats 15503e8. On tmpfs a sync is free, so the log saves nothing, and it pays for pages that it preallocates and for its drain: `fallocate` and page faults were over a third of the servers' CPU in a profile of `orchard`.
In a profile of `small`, no function of replication or its driver had over 0.7% of the samples. The kernel's waking and switching of threads had about 20%, copying 5% and the allocator 5%.
The disk's answer now takes one more hop between threads than when a callback replied from the disk's thread, which may be the lone append's 0.05 ms. We didn't trace that.

We expected that yielding before each turn of the disk's task, as well as after it, would gather larger bursts. In single runs of `small` it gave 125,000 and 137,000 records a second, never yielding gave 117,000,
and yielding only afterwards 150,000. That is within the noise of those runs. The task yields afterwards, since the connections that it has just woken may be waiting for its thread.
