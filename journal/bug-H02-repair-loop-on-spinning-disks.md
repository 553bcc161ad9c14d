# H2: On spinning disks, one server's absence set repair into a loop that didn't end

## How it showed

Six servers with modelled spinning disks took 10 MB/s on 300 files. One was killed, and was back 10 s later. Ten minutes later none of its 159 open chunks had been repaired.
Reads of those chunks failed, and the alarms advised forgetting healthy servers.

## Cause

Each timeout gave the disks more work, and nothing cancelled the work that had timed out.

1. All of the seals' copies began at once.
2. A fetch of 1 MiB had a fixed 3 s. When each source had been late once, the copy threw its progress away, and answered that no source had the chunk.
3. The leader then forgot which holders had confirmed the chunk, and had them verify it again.
4. With no holder confirmed, the leader looked for an unreadable frame, by reading the whole chunk on every disk. That made the verifications late in turn.

## Fix

- **Late is not missing.** A copy answers `NoReplica` only if every source has said that it can't give the frame. Otherwise it names those that did, and the leader forgets only those.
  A holder that is up and has yet to answer is reported as slow, with no advice to forget it, and no search for an unreadable frame is made.
- **A slow copy keeps its progress.** A fetch answers with what it has after half a second, and a late source gets longer (`chunkserver/src/repair/frame_fetcher.rs`).
  The leader asks about a copy every 5 s, and sets it no deadline. A late reply to an `Adopt` still counts (`coordinator/src/repair/adoptions.rs`).
- **Work whose caller has gone is dropped.** A source drops a fetch when its timeout passes, and a target drops a copy that nobody has asked about for a minute (`copy_jobs.rs`).
- **Seals' copies take turns** at each source disk, four large ones or 16 small ones at a time (`source_turns.rs`).
- **A last copy goes first.** No other seal's copy begins at a disk while a last copy is there. It doesn't wait for its holder to verify it, and its reads queue apart from other repair.

## Test

    cargo test --workspace --test crowded_seals --test slow_sources
    tallyfs-lab run testing/lab/scenarios/disk/repair-spinning-many-files.toml

The scenario was run three times as the fix took shape, with debug builds on a busy machine. Repair took 148, 112 and 93 s, and no run broke a rule.
The second run failed, with a stall of 1,539 ms against a limit of 1,000, while a compiler and the simulator had the same cores. The others' longest stalls were 772 and 240 ms.

In a variant, one server died for good at 60 s and a second at 180 s. With 700 s of load it passed, and repair took 545 s, which includes the second server's grace period of 300 s.
Shorter runs, of 300 and 520 s with an earlier build, ended with 110 and 26 breaches of rule 5, for chunks that were not yet repaired.

## Cost

Repair on fast disks is no slower. Under `bench` at 60 MB/s on 300 files, with the data in memory, the 150 seals of one killed server of six (300 MB) were finalized in 0.92, 0.97 and 1.01 s before, and in 1.10, 0.83 and 0.86 s after.

`MakeCopy` and `Fetch` changed. A copy whose remaining sources are all silent takes 9 s for each of them to fail, where it took 3 s.
The reads of last copies share a class of the disk's queue with batch readers, so those are slower during a rescue. That was not measured.

## What is left

- A disk's verifications for seals go ahead of its reads for last copies, two bytes to one, since readers wait for those. In the simulator, with every last copy on one overloaded disk, the last was rescued only when that disk had finished verifying.
- When the leader gives up on a stalled target, the copy goes on for up to a minute.
- An `Adopt` or an `ExamineRest` that has begun runs to its end, whether or not the leader is still waiting.

## Review

An independent review found two faults, and fixed both. Each has a test in `slow_sources` that was seen to fail with its fix switched off.

- **A finished copy answered a request for a longer one.** Requests shared a copy whatever their length, and an unsealed chunk grows without a new version or a log entry. The leader could then have recorded
  a copy of an unsealed lease as longer than it was. Requests now share a copy only if their lengths agree.
- **A trim or a purge raised a false alarm** if it dropped chunks whose seal was being finalized, and `status` failed until the next attempt. That is the only way found to the alarm "a chunk changed while its seal was being finalized"
  in the end-to-end test `removing_a_wide_file_stops_every_writer…`, which failed on it once. The failure of an attempt whose chunks have been dropped is no longer reported, and nor is any failure of a seal that has ended.

The review only read the following, and found no fault. A copy that runs on after the leader has given up holds its chunk's lock, so a discard waits for it, and only the leader's commit makes a holder (S20, S21).
A late reply to an `Adopt` carries the receipt of its request, which a later discard makes stale.

The test of last copies bounds their rescue by one and a half times what one disk would need to verify every chunk and give every last copy. That bound shows that repair doesn't loop, but not that last copies go first.
With urgency switched off, the test met that bound, and failed only on its demand that some other copy gave way. No test demands that a last copy go ahead of verifications.

The tests of a dropped copy, of a copy that outlasts every timeout, and of a reader of slow disks each failed with their part of the fix switched off.
`the_alarm_names_a_dead_disk…` passed without the check for dead holders in `ChunkRecovery::copy`, so it doesn't cover that check.

A second independent review read the key by which requests share a copy (934102d), and found no fault. It ran nothing.
