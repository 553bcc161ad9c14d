# H33: A full disk stays full if its log can't be compacted and another program takes the reserve (open)

## How it showed

Every segment of a full disk's log had rotten frames, and another program took each block that came free. Half of the replicas were deleted, and ten minutes later their space had not come back.

## Cause

Compacting passes over a segment that has a bad frame. If it frees nothing, the disk gives up its reserve for a drain, as it did before [H10](bug-H10-full-disk-stays-full.md) was fixed, and the other program takes that room first.
Reading the code shows two more ways to the same end: a crash between a compaction's two renames leaves no reserve, and a file system that copies on write needs new blocks even to overwrite one.

## Fix

None has been built. Compacting could carry rot over on its second try, as the drain does, and a start could make the copy that a crash left into the reserve. Neither would help on a file system that copies on write.

## Test

    cargo test --workspace --test store no_segment_can_be_compacted

It is marked as expected to fail.

## Cost

Nothing is lost. The disk takes no appends until an operator stops the other program and frees a segment's worth of space, which is at most 64 MiB.
