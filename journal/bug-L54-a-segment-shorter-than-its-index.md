# L54: A segment that was shorter than its index lost its last frames in silence

## How it showed

A segment of the log had been indexed, and its file then lost its end, as a file system's repair can cause. The next start dropped the extents beyond that end, and told a seal that it had never had those frames.
If the other two replicas were gone too, acknowledged records were lost with no alarm. This took only one damage to the disk.

## Cause

A start believes no extent beyond its segment's end, so that a bad index can't make the drain allocate gigabytes. It made no note of what it had left out.

## Fix

The fix of [L40](bug-L40-a-last-chunk-cut-between-frames.md) records each replica's length before a segment is indexed, so the missing frames now count as damage. A first fix, which had those replicas wait for the segment, was dropped for that one.
A segment that has no index shows the same loss by the [filler](bug-L33-two-damages-in-the-last-group.md) that its end lacks.

## Test

    cargo test --workspace --test store a_segment_that_is_cut_short

## Cost

There is none beyond that of those two fixes.
