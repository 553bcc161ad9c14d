# H6: Small records in the log of a spinning disk are slow to read and to repair

## How it showed

A file of 1 KiB records that shares a disk with a busier file lies in the log as a thousand extents for each MiB, and each costs a seek. On the lab's modelled disks, `cat` failed with no bytes, and
13.5 MiB were still under-replicated after two minutes. In the simulator, a last copy on a disk that read 250 kB/s wasn't copied in 30 minutes.

## Cause

Each commit group has one short extent of such a file, and the log was drained only after a minute, or never while appends were queueing. Timeouts made it worse.
A copy gave a read of 1 MiB a fixed 3 s, and a reader gave it 10 s. Each then asked again, while the disk went on with the read that had been given up on.

## Fix

**Short extents are drained from memory** (`store/src/state/short_run.rs`, `drain.rs`). While a replica's last extents average 8 KiB or less, they stay in memory, and reads are answered from there. Once there are 32, the drain
writes them to the replica's file as one run, syncs it, and lets the extents go, by the same code that drains a segment. It does so even while appends are queueing, for at most a quarter of the time. No format changed.

Two other cures were weighed, and not built. One read across the gaps would fetch the busier file's bytes too, which in the overloaded scenario are 500 kB for each extent and take longer than a seek.
Draining a segment when it is read would still pay a seek for each extent once, with the reader waiting.

Copies keep their progress ([H2](H02-repair-loop-on-spinning-disks.md)). A reader waits for a read for as long as the server answers pings on the same connection, up to 30 times its timeout.
A server that is silent is left as soon as before, and other replicas are still asked meanwhile.

## Test

    cargo test --workspace --test store short_runs
    cargo test --workspace --test slow_sources

`small_records_beside_a_busier_replica…` took 61 reads for 64 records before the fix. The other tests read the records once they have left memory, cut a run with a seal, and cut the power or fail a sync at 300 random moments.
Both of the lab's scenarios pass as written.

| Scenario | Limit | Before | After |
|---|---|---|---|
| `repair-of-small-records-spinning`, repair in s | 60 | 70, 60.8 | 10.0, 12.1 |
| `scans-of-small-records-spinning`, MB/s | At least 0.05 | 0 | 0.53, 0.53, which is all that the files held |

## Cost

Small records are written twice within seconds, even if their file is soon removed, and take their space twice until their segment is freed. Their runs take up to half of the cache, so other readers at a tail find less there.

What their syncs cost appends was measured in simulated time, on one store with records of 200 bytes. Its drive served writes and syncs one at a time, and had no seeks besides the time of a sync.
The runs with slow syncs lasted 190 s, so that segments were drained too. The runs before the fix had no cache, which switches it off. Times are in milliseconds, before and after.

| Sync | Files | Records a second | p50 | p90 | p99 | Longest | Syncs a second |
|---|---|---|---|---|---|---|---|
| 8 | 300 | 1,000 | 12.5, 13.7 | 16, 26 | 126, 32 | 226, 60 | 121, 122 |
| 8 | 300 | 4,000 | 12.9, 14.0 | 17, 27 | 50, 33 | 205, 53 | 118, 119 |
| 8 | 30 | 1,000 | 12.4, 13.0 | 16, 22 | 30, 32 | 114, 50 | 121, 122 |
| 0.5 | 300 | 3,000, for 20 s | 1.0, 1.0 | 1.7, 2.1 | 3.2, 3.3 | 8.0, 7.8 | 1,454, 1,465 |

So up to a quarter of the appends wait for about one more sync. The tail is shorter, since runs are synced one at a time, and a segment's shares eight at a time.
A real file system's sync of a growing file costs more than the model's. [H38](H38-repair-and-scans-beside-appends.md#cost) has three noisy pairs of runs on one.

A read that is slow sends a ping every 5 s. A reader whose replicas all answer pings but no reads fails after five minutes, where it failed after 10 s.

## What is left

Short extents still cost a seek each, until their segment is drained, in these cases:

- The last 31 or fewer before a replica takes no append for 10 s.
- Those that come while the runs have no memory left, or while the disk is nearly full. A spinning disk drains about ten runs a second, so by arithmetic memory runs out at a few megabytes a second of small records over hundreds of files.
- After a restart, those that the log still lists. A start prefers the log's copy, and the seals that follow read it in one shared pass.

## Review

An independent review added a test of the seeks, which was marked as expected to fail until the seeks were removed.

The review also asked whether the longer wait lets a hung disk hold up a reader. It does not: with two of a chunk's three disks hung and their servers answering pings, a reader has all of its records within 2 s
(`a_reader_does_not_wait_for_hung_disks…`).

A second independent review attacked the drain from memory, and found no fault in it. The store's random crashes had eight frames to a replica, and so never reached it. The length of a run is now a setting of the store,
and `whatever_was_confirmed_survives_the_draining_of_short_runs` runs those crashes with runs of one or two extents. That found the rest of [H39](H39-a-replaced-file-came-back.md).
With such runs, the review also ran 60,000 seeds of those crashes, 6,000 seeds of crashes beside extensions, compacting and a damaged sector, and 300 seeds of the simulator, of which 184 drained from memory.
A disk that small records had filled took 85 to 95% of its size in records, where it took 92% with no cache, and it got its space back sooner once half were deleted.
