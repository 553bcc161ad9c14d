# L33: Two damages in the log's last group passed for a torn write

## How it showed

A store confirmed a commit group, and lost power before its segment had an index. Two sectors of that group, 4,096 bytes apart, then turned to zeros. The next start took the group for a torn write, and told a seal
that it had never had those frames. If the other two replicas were gone too, acknowledged records were lost with no alarm. Zeros in one place and rot in another did the same, and so did a segment that was cut short within its last frames.

## Cause

A group was written over zeros, so a power cut during its write left exactly those bytes. The parity of [L26](L26-zeros-in-the-last-group.md) rebuilds only one stretch of 4,096 bytes.

## Fix

The write that completes a group now goes only over [filler](../../crates/store/README.md#the-log) that is durable, and that is made from the segment's salt. A power cut leaves filler in the group, and damage doesn't. So a start takes a group for torn only if it has filler in it,
and takes the log to end only where filler follows. Anything else is damage, and a seal waits for it with an alarm. A plain power cut still needs no operator.

Short groups already wrote zeros ahead of themselves. They now write filler, and a group that fits in it is still one write. Any other group first writes all but its first two blocks, together with the filler for the next group's first two, and then writes those two blocks.
That last write waits for the group before it, so whatever follows a torn group is torn too. The table's count of zero sectors is gone, and so is the empty group that ended a compacted segment.

## Test

    cargo test --workspace --test store -- two_confirmed_sectors log_model

## Cost

The disk format changes. A group that doesn't fit in earlier filler takes two syncs where it took one, and writes 8 KiB more. That is nearly every group of over 20 KiB, and one short group in about 30. A segment's first group takes three syncs, so an append does too
if its disk has been idle for 3 s.

Three servers shared one real disk of a very busy machine, and took 20 MB/s of records of 1 to 256 KiB. The runs alternated, with development builds. The highest rate wasn't measured.

| | Before | After |
|---|---|---|
| p50, ms | 5.3, 5.4, 5.2 | 8.6, 8.0, 7.2 |
| p99, ms | 180, 11, 13 | 34, 51, 17 |

On slow disks beside scans, the second sync breaks a scenario's limit on latency. That is [H60](H60-a-second-sync-beside-scans.md).

## What is left

A drive that forgets acknowledged writes, so that more than one block of the last group reads as filler again, holds what it held a moment before. So does one that loses an unindexed segment altogether. Each is an old image, and counts as one of the chunk's three losses.

A log whose end is all zeros holds up no seal if both other replicas deny the next frame ([H76](H76-zeros-at-the-end-of-one-log.md)). They may both be old images, which is [L55](L55-two-old-images-and-an-erased-log.md).

## Review

This file first argued that no fix exists: more parity, or a second write before each acknowledgement, only raises the number of sectors that have to turn to zeros, and a seal that waits for every torn group would make an operator's job of a power cut.
An independent review found both halves true, and the conclusion false. The argument assumed that a sector which a write has missed reads as zeros, but that was our choice. It built the fix above, and rejected three others without building them:

- A closing group at a clean shutdown, or when the log is idle, does nothing for a power cut under load.
- A mark after the group, written over zeros, is defeated when it turns to zeros with the group.
- Filling all of each segment in advance would need no second sync, but would write every byte of the log twice.

A second independent review attacked the fix. It ran the lab's three scenarios of power cuts on ext4 and the store's mutants, which include the three that were ported. It found one power cut that passed for damage, which is [H61](H61-a-power-cut-in-a-long-table.md).
It only read `write_group` for two groups in flight, beyond what `log_model.rs` runs. No frozen promise names a number of syncs for a write, or an append's latency on a sound cluster.
