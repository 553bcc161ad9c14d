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

That still left a last copy behind the verifications of seals. In the simulator, with 300 open chunks and two servers dead 3 s apart, the last was rescued after 396 s, where reading the last copies takes 52 s. There were five causes.

- **The disk's queue** gave verifications twice the bytes of a last copy's reads, and four times those of its writes. Both now have a class of their own, `Rescue`, and seals get a sixteenth of their share while one waits (`store/src/state/queue.rs`).
  Seals aren't stopped, since readers wait for them, and a lease that has one replica left must be verified before it can be copied.
- **A target that had the chunk already verified it behind every other seal.** That happens whenever a copy is asked for again, as after a stale receipt. It now verifies in the class `Rescue`.
- **The leader could choose the last copy's own holder as the target**, once its request to adopt had timed out. That copy only waited for the verification. Another disk is now preferred.
- **The leader waited 20 s for the holder's verification** before it began a last copy. It now waits 1 s.
- **A copy that was under way when its chunk came down to one replica stayed routine.** The leader's next request about it, within 5 s, now makes it urgent.

## Test

    cargo test --workspace --test crowded_seals --test slow_sources
    tallyfs-lab run testing/lab/scenarios/disk/repair-spinning-many-files.toml

`the_last_copies_are_rescued_ahead_of_the_verification_of_seals` allows one and a half times what the busiest disk needs to read its last copies and write as many, whatever else it has to verify.
`a_copy_that_is_under_way_becomes_urgent…` kills a second holder during a copy. A table in `store/src/state/tests.rs` checks the shares.

The scenario was run three times as the first fix took shape, with debug builds on a busy machine. Repair took 148, 112 and 93 s, and no run broke a rule.
The second run failed, with a stall of 1,539 ms against a limit of 1,000, while a compiler and the simulator had the same cores. The others' longest stalls were 772 and 240 ms.

In a variant, one server died for good at 60 s and a second at 180 s. With 700 s of load it passed, and repair took 545 s, which includes the second server's grace period of 300 s.
Shorter runs, of 300 and 520 s with an earlier build, ended with 110 and 26 breaches of rule 5, for chunks that were not yet repaired.

Both were run again after the later fixes, with those of H6 and H38, on a machine that compilers had overloaded. No run broke a rule, but **all missed the limit of 1,000 ms on stalls, as did `c36d60f` beside them.**
That was a release build, and the later one was not. Only the last row had cores to itself.

| Run | Repair, s | At `c36d60f` | Longest stall, ms | At `c36d60f` |
|---|---|---|---|---|
| As written | 112, 121 | 107 | 1,779, 3,663 | 1,673 |
| A second server dies | 657, 650 | 660 | 4,347, 2,644 | 1,212 |
| As written, but ended at 190 s | 101 | | 277 | |

A release build of `e4a92796` then ran the scenario as written on eight cores of its own, once, and passed: repair took 97 s, and the longest stall was 242 ms. [Later runs](../last-runs-at-scale.md) of it, and of the variant with a second death, had longest stalls of 412 and 577 ms.

## Cost

Repair on fast disks is no slower. Under `bench` at 60 MB/s on 300 files, with the data in memory, the 150 seals of one killed server of six (300 MB) were finalized in 0.92, 0.97 and 1.01 s before, and in 1.10, 0.83 and 0.86 s after.

`MakeCopy` and `Fetch` changed. A copy whose remaining sources are all silent takes 9 s for each of them to fail, where it took 3 s.
During a rescue, batch readers of the same disk get half as many bytes as the last copies do, and a reader who waits for a seal there may wait up to 17 times as long. That was not measured.

## What is left

- The queue never leaves the drive idle. So a lone last copy, which asks for one turn at a time, still alternates with verifications.
- A server that has restarted must verify a lease before it can be copied, and does so in its turn among the seals, since it doesn't know that it has the only replica.
- When the leader gives up on a stalled target, the copy goes on for up to a minute. Stopping it sooner would take a new request.
- An `Adopt` or an `ExamineRest` that has begun runs to its end, whether or not the leader is still waiting. Each reads one chunk at most, and a later request reuses an adoption's scan.

## Review

An independent review found two faults, and fixed both. Each has a test in `slow_sources` that was seen to fail with its fix switched off.

- **A finished copy answered a request for a longer one.** Requests shared a copy whatever their length, and an unsealed chunk grows without a new version or a log entry. The leader could then have recorded
  a copy of an unsealed lease as longer than it was. Requests now share a copy only if their lengths agree.
- **A trim or a purge raised a false alarm** if it dropped chunks whose seal was being finalized, and `status` failed until the next attempt. That is the only way found to the alarm "a chunk changed while its seal was being finalized"
  in the end-to-end test `removing_a_wide_file_stops_every_writer…`, which failed on it once. The failure of an attempt whose chunks have been dropped is no longer reported, and nor is any failure of a seal that has ended.

The review only read the following, and found no fault. A copy that runs on after the leader has given up holds its chunk's lock, so a discard waits for it, and only the leader's commit makes a holder (S20, S21).
A late reply to an `Adopt` carries the receipt of its request, which a later discard makes stale.

The test of last copies bounds their rescue by one and a half times what one disk would need to verify every chunk and give every last copy. That bound shows that repair doesn't loop, but not that last copies go first.
With urgency switched off, the test met that bound, and failed only on its demand that some other copy gave way. A later test demands that it go ahead of verifications.

The tests of a dropped copy, of a copy that outlasts every timeout, and of a reader of slow disks each failed with their part of the fix switched off.
`the_alarm_names_a_dead_disk…` passed without the check for dead holders in `ChunkRecovery::copy`, so it doesn't cover that check.

A second independent review read the key by which requests share a copy (934102d), and found no fault. It ran nothing.

A third independent review read the classes for last copies and seals, and how a copy becomes urgent, and found no fault. They change only the order of work and the choice of a target.
