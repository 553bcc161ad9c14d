# Turns, writing once and a pool, on a spinning disk

**Chosen:** on a drive with slow syncs, everything but the commit groups gets one short turn between two of them. Most bytes are written once, and from level 3 over filler that was made ahead.
[The format's reference](../crates/store/README.md#writing-once) has the rules.

**The goal was 50 MB/s on three disks within a p99 of 50 ms, with retention, and it is missed.** That load has a p99 of 53 ms on one disk and at most 60 on three. 30 MB/s holds 50 ms, where no rate did. [A later entry](births.md) meets the goal, with a small part of the design at the end of this page.

## The problem

The disk takes 150 MB/s, and 8 ms for a seek or a sync. At 50 MB/s a group takes 12 ms if nothing else happens, and an append waits for two. But a group in a new file took two seeks and two syncs, and every byte was drained.
Each segment also costs about eleven other syncs and seeks, each new replica one, and each removal five. They came in bunches, and 30 MB/s had a p99 of 228 ms.

## Method

Every figure is one seed of `crates/store/tests/slow_spinning.rs`, which is one store in simulated time. Its load with retention has 300 files of Zipf's popularity, leases of 15 to 20 s and retention of 40 s.
The disk raises its stamp, saves a log position and removes chunks every second. The measured minute follows 100 s of warming up. "Of three" is the disk's 99.67th percentile, which bounds the p99 of appends that wait for three disks.

| With retention, p99 and p99 of three in ms | 30 MB/s | 40 | 50 |
|---|---|---|---|
| 300 busy files | 42, 47 | 47, 54 | 53, 60 |
| One file has three quarters | 41, 45 | 47, 53 | 51, 55 |

## What each change gains

Each row lacks only that change.

| Change | Load | Without | With |
|---|---|---|---|
| Groups and other work take turns, with no overlap or probe | 50 MB/s with retention, p99 in ms | 1,466 | 53 |
| The drain is put off under a heavy load | The same | 369 | 53 |
| Each short call waits for a turn of its own | The same | 111 | 53 |
| A segment's last group pads out its recycled file | The same | 56 | 53 |
| A log that has run out of free files gathers six | The same, with one busy file | 102 | 51 |
| The pool, filled while idle and then a power cut | 50 MB/s with no retention | 119 | 47 |
| The pool, filled beside appends | 7 MB/s with no retention | 73 | 50 |
| Reads go through gaps of up to 1 MiB | A scan's share of the disk, where its file has three quarters | 0.68 | 0.76 |

A cold scan of the busiest file gets all of the disk if that file is alone, and 0.97 once 300 interleaved files have been drained. **While their drain is put off, it gets only 0.07.**

A flood that has filled a log of 1 GiB fell from 37 to 33 MB/s, probably because what was put off has to be read back.

On flash, a segment is no longer cleaned because removals have left it sparse. Its test shows that nothing is then drained, but the bytes written for each byte weren't measured on real processes.

## Choices

- **Draining is put off, though many files share the disk.** No schedule drains 50 MB/s within 50 ms, and short retention takes those bytes before a drain would. It stops at a million extents, about 20 minutes of this load, since a seal after a restart has to read its chunk from the log.
  So with 300 busy files and a longer retention, a disk goes back to draining, and 30 MB/s has a p99 of 180 ms.
- **Below 21 MB/s, interleaved files are still drained,** for their readers' sake. So 12 MB/s has a p99 of 115 ms, which is worse than that of 50 MB/s.
- **The pool is for spinning disks only.** It writes each byte of a growing log twice, which flash pays for in wear. A log that grows under a heavy load for longer than its pool lasts takes two writes again.

## Wrong guesses

- We first ranked short calls by who waits for them. What matters is their cost: a write elsewhere takes a seek, a sync and a seek back, so it is now split, and its first part waits for a quick group.
- Waiting longer for quick groups made things worse, with a p99 of 59 to 83 ms. About 31 of the 43 turns in a second have such a call, so the next segment was then late.
- Recycling alone kept running out of files. Each miss adds only one, and costs 1.3 s of slow appends, which is 2% of a minute.
- The pool's names needed no sync for safety, so they had none, and a power cut emptied the pool.

## What is left: names and indexes in the log's own groups

The appends that still miss are those around the five seeks in each second: the stamp, the log position, an index, and the writing and reading of a segment's checksums. Each has an append wait for 48 ms or so before any bad luck.
Syncs of names fill most other turns. This design for removing both wasn't built, since it changes what a start may conclude.

1. **A table may carry notes,** at level 3: a replica was created, has this length, was sealed at this version, or was removed, and also the stamp and the log position. A caller waits for a group, and not for a sync. With no appends, the group has only notes.
2. **The files follow lazily.** They are changed at once and synced about once for each segment. Each table says up to where in the log the files are known to be durable.
3. **A start replays the notes after that place,** in order, before it lays extents over the files. A removal's note is the tombstone that the log has so far done without, so a segment can't be freed or compacted while it has such notes.
4. **A lost table hides notes as it hides extents.** The next table repeats them. If both are lost, the disk has to count as an old image, since it may have forgotten a seal or a removal (S10, S19).
5. **A segment's index and checksums begin the next segment,** where they cost no seek. They are copied to files before that one is freed.

The log's model needs seals, removals and stamps first. Of all this, the checksums and the stamp would gain most.

## Two things that are in doubt

**`disk/sustained-spinning-many-files` failed, and may have got worse.** Its log of 512 MiB can't put the drain off, and [its removals still wait for seals](sharing-a-busy-drive.md#why-a-generation-of-files-takes-10-s-to-remove).
An unoptimised build on a starved machine made 5.6 MB/s, and left 225 appends unanswered. An optimised build of `a0fdabf0`, from before this work, made 15.6 and passed. The builds aren't alike, and the first one's coordinators used 44 s of CPU against 16, so optimised runs had to settle it. [They passed](births.md#timing-a-turn-as-a-whole).
A trace showed small groups, so the writers were mostly waiting elsewhere. We guessed that turns had slowed the saves which creating a file waits for, and let short calls skip their turns while groups take two slow writes. That run made 2.6 MB/s, so the change was dropped.

**The steady state is fragile.** With that change, which acts mainly while warming up, the load with one busy file had a p99 of 562 ms at 50 MB/s, and 30 MB/s had 50.5 ms on three disks. We didn't trace either. A log that runs out of free files would explain the first.
