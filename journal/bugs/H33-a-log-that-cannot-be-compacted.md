# H33: A full disk stays full if its log can't be compacted and another program takes the reserve (partly open)

## How it showed

Every segment of a full disk's log had rotten frames, and another program took each block that came free. Half of the replicas were deleted, and ten minutes later their space had not come back.

## Cause

Compacting passed over a segment that had a bad frame. If it freed nothing, the disk gave up its reserve for a drain, as it did before [H10](H10-full-disk-stays-full.md) was fixed, and the other program took that room first.
Segments with bad sectors led to the same end. So did a crash between a compaction's two renames, which left no reserve.

## Fix

- Compacting reads a segment with a bad frame a second time. If the bytes are the same, they are rot: the replica is listed as damaged, and its bytes are copied as they are.
- A segment that has been passed over is no reason to give up the reserve, since a drain couldn't free it either. It is compacted once its sectors read again, or once repair has removed the replicas that lie on them.
- A start makes the copy that a crash left into the reserve.

## Test

    cargo test --workspace --test store -- every_segment_has_rot no_segment_could_be_read wherever_it_is_cut_off copies_on_write

The first failed before the fix. The last is marked as expected to fail.

## Cost

A segment with rot is read twice.

## What is left

On a file system that copies on write, such as ZFS, overwriting the reserve takes new blocks. The disk then gives up the reserve for a drain, and loses it if another program takes every block at once. The store has no call there by which to hold a block that it can write,
so any room that it frees is the other program's as much as its own. Nothing is lost. The disk takes no appends until an operator stops that program and frees at most 64 MiB. A quota on the other program avoids it.

## Review

An independent review ran the tests and the compaction's mutants on top of the log's filler, and only read the rest. It found no fault. It agrees with what is left, for ZFS, where no call on a file reserves a block; it ran nothing on such a file system.
Compacting would not help there for long in any case, since a program that takes every free block would take what compacting frees.
