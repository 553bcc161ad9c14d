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
It doesn't drive the sequencer, hand-overs or failed syncs. The transcripts and the simulator do.
