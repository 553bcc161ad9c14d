# Finalizing seals as a state machine

**Chosen:** one `SealManager` decides every step from a provisional seal to a final one, with no lock, clock or IO, and one task makes all its calls. The rules of S13 are unchanged.

## The problem

Each seal had a task, which read the catalog and the registry 28 times between 13 awaits, and could be tested only in a whole cluster. [We had left it so](one-repair-queue.md), since many stories pin its timing.
But from level 3 [readers wait for final seals](seals-that-never-change.md#awaited-seals), so a slow seal is their lag, and the order of thousands of them was left to two semaphores.

## What changed

The machine keeps the old steps and timers, and `seal_manager.rs` in the coordinator's tests has them as transcripts. A walk through a chunk's frames and a second seal are still single calls, whose rules were already in `recovery/`.

| Change | Why |
|---|---|
| A suspected disk gets its 200 ms from the seal, and not from each seal's turn | A server that lost its power made every seal hold one of 64 places for that long, which allowed about 300 seals a second |
| The last copy's new holder and the finalizing share a log entry | It saves each seal a round of Raft. The catalog refuses the second command unless the first gave exactly the predicted row. So this isn't done for a disk that is listed already, whose row would match though its receipt was refused |
| Repair has one entry in flight, and not four | Its commands already shared entries, but few were waiting at once |
| Seals that block a reader pass those that followers have only looked up | They shared one queue |
| A waiting copy moves up as soon as its seal is awaited | That took up to a second |
| The copy goes to the lease's own disk, if that is well and has said that it is short | The leader chose any disk, so a chunkserver's way of fetching only a chunk's end was used by luck |

That last change saves bytes only for a disk that has restarted and lacks at most 1 MiB. One that stayed up still has the replica's end in its cache, and the store won't extend such a replica, so it takes a whole copy. The bytes saved weren't measured.

## Measurements

In the simulator, one of four servers loses its power under 800 idle leases, and a sync takes 1 ms. Noticing that and sealing them takes 2.7 s in every row. The first row is the new machine with three of its changes turned off.

    cargo test --workspace --test stories lost_its_power -- --nocapture

| One run each, on one seed | From the last seal until all are final | Log entries from the death on |
|---|---|---|
| None of the three | 900 ms | 998 |
| Only the wait for a suspect | 360 ms | 473 |
| Only the shared entry | 880 ms | 552 |
| Only one entry in flight | 920 ms | 639 |
| **All three** | **360 ms** | **179** |

With the changes that landed beside it, the same story seals its leases in 0.5 s and finalizes them in 0.6 s more, with 171 entries.

A seal still costs three requests to adopt, one of them to the dead disk, and one copy. Sharing calls between seals wasn't tried: one slow replica would hold up the others' replies.
Nothing here was timed on real processes. [Pacing failovers](pacing-failovers.md) has a rack's death under 20,000 open files.
