# A hunt in the store's log

An independent review looked for lost data and wrong answers in the store's changes since `be4587b`.

## What was run

`log_model.rs` is new. Each seed has three processes that append records of 1 byte to 256 KiB, with two groups in flight, and drain. Each is stopped at a random step, and so is the start that follows. Writes and syncs fail, and the disk fills.
Three seeds in four then damage the newest segment: one or two sectors or blocks rot, turn to zeros or garbage or can't be read, or one block goes back to filler, or the file is cut short. No confirmed frame may be denied or replaced, and without damage no replica may be in doubt.
It passed 20,000 seeds, after the fixes below. The steps are drawn at random, so it doesn't try every one. Power cuts in a compaction are left to `log_crashes.rs`, which passed 6,000 seeds.

## What was only read

The quarantine, give-up marks, the list of damaged replicas, the disk's identity, the watchdog, and the coordinator's choice of a seal's end. Nothing was found in them. The coordinator's merging of replicas and its finalizing of seals were not read.

## What was found

- [L33](bugs/L33-two-damages-in-the-last-group.md) has a fix after all, whose cost is [H60](bugs/H60-a-second-sync-beside-scans.md).
- [L54](bugs/L54-a-segment-shorter-than-its-index.md): a segment that was shorter than its index lost its last frames in silence.
