# Numbering records

**Chosen:** the catalog numbers each file's records as it applies the counts that primaries already report (T1 to T8). A tally is a cursor over the file's leases, and its runs are ranges of (chunk, count of earlier records).

## The problem

A place in a wide file was a cursor with a position in each lease. Nobody could subtract two of them, so learning a reader's lag meant reading its backlog. Workers couldn't share out ranges of a file, and a Kafka offset had nothing to map to.

## The options

| Option | What is wrong with it |
|---|---|
| [Positions and watermarks](one-order-model.md) | An estimated 13,000 lines, with changes to seals, writers and look-backs. Its positions are sparse, so they give no lag in records |
| A side file of numbers, written by one fenced task for each file | It must read all old data, which is 23 hours for an average file on one spinning disk. It adds half again to the leases. In a model its fence held, but a number named two records after an unknown outcome, and after a restore |
| Timestamps alone | They give no order that readers agree on while leases are open |
| **The catalog counts** | A duplicate leaves a hole, a wide file's numbers come a heartbeat late, and a followed wide file costs memory |

## What changed between the design and the code

- **Waiting leases have no record.** The design kept one for each unsettled lease, from its grant. But leases are in the order of their chunks, so one high-water mark and the few unsettled leases below it say as much. Thousands of leases behind a skipped one then cost nothing, and an upgrade needs no code of its own, since an old file is a tally that is still at its start.
- **Runs count within chunks, and not within leases.** A holder can find a record from one replica, and a trim needn't remember how many of a lease's records it dropped.
- **A run ends after 4,096 chunk indices.** The design had one run for a narrow file, and sums for each page of the chunk table to search it by. Short runs bound the search with no index to keep right.
- **The give-up says where a void is, and the seal doesn't.** A restarted replica's report passes over voids, so the leader that seals may not know of them. The entry that precedes every give-up already has the place. A restored catalog lacks those entries, so `accept-loss` renumbers each chunk that wasn't final, and a consumer may get up to a chunk of each lease again.
- **A seal from two disks leaps.** The design let a number be given again only if all three disks lost its record. But two old images can now seal a lease while the good disk is merely away. Leaping at every seal from disks would have been simpler, and would have made it needless to lower consumers' places. We chose not to, because every restart of a small cluster would then add 34 billion to its numbers.
- **Records that are put back wait for the open lease.** Its base has promised all the next numbers. A reader that waits has the lease handed over, since it could otherwise last for ten minutes.

## What the model found

[The model](../docs/internals/testing.md#the-model) runs the real tally. An operator gave up on a frame, another disk turned out to have it, and the seal became final with no void. The seal was then reopened, and a second seal took the marked replica's void, so numbered records moved. A reopening now renumbers its chunk if anybody has ever given up on a frame in it.

The model's first version never ended, since a second seal and a reopening could undo each other for ever, with a leap each time.

## What it costs

`cargo run --release -p tallyfs-catalog --example numbering_cost` applies 20 minutes of the log of 300 files. Each lease lives for a minute, reports every second and fills two chunks. The machine was busy, so the times are rough, and the bytes are exact. Each time is the range of three runs.

| The files | Time in `apply`, without numbers | With them | Bytes of snapshot added |
|---|---|---|---|
| Narrow | 0.48 to 0.60 s | 0.50 to 0.75 s | 20 for each file |
| Four wide | 2 to 3 s | 3 to 4 s | 23 for each file |
| Four wide, and all followed | 2 to 3 s | 3 s | 4.8 for each run, which is 143 for each chunk, or 0.5 GB a day |

So numbering takes under 0.2% of one core. The last row misses the goal of 64 bytes a chunk by far, and is worse than the design's three bytes a run. Numbering followed leases less often would cut it in proportion, at the price of latency.

Numbering an old catalog of 2.4 million chunks in 1.2 million leases took 361 entries, of 3.9 ms in the median and 5.8 ms at most. At that rate 47 million chunks take 7,000 entries and half a minute of `apply`, which wasn't run.

## The limits

- If a quorum of the coordinators goes back to images so recent that no chunkserver can tell (S19), a followed wide file's last reports may be numbered again in another order. Closing that would take a round of witnesses for each page of runs, which [W443](bugs/W443-a-wide-file-is-numbered-again.md) has since added.
- If the coordinators go back to images from before the upgrade was finalized, and not to a backup, old records are numbered from 0 again before the loss is accepted. Those numbers differ from the lost ones if the file was trimmed in between. [W442](bugs/W442-numbers-from-zero-on-old-images.md) has since fixed that at level 2.
- An unfollowed wide file numbers only its lowest open lease, so its next number lags by up to a lease's life.

## Tests

    cargo test --workspace --test coordinator catalog::numbers
    cargo test --workspace --test stories leaps
    cargo test --workspace --test slow_model numbers::

## Seeds 367 and 2401, and a wrong guess

In both, one number seemed to name a chunk's last record and the next chunk's first. We first blamed the search for a writer's number. It walks the lease's chunks, and an open chunk's count is only as new as its last heartbeat,
so it could step into another lease's chunk. The answer must now come from a run of the same lease. That flaw was found only by reading, and has no test: both seeds failed as before, though that commit's message credits them.

The cause was in the checker. It counted ordinals over each chunk's acknowledged bytes, and so skipped a stored record at a chunk's end whose acknowledgement it hadn't seen.
