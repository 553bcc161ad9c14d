# L54: A segment that was shorter than its index lost its last frames in silence

## How it showed

A segment of the log had been indexed, and its file then lost its end, as a file system's repair can cause. The next start dropped the extents beyond that end, and told a seal that it had never had those frames.
If the other two replicas were gone too, acknowledged records were lost with no alarm. This took only one damage to the disk.

## Cause

A start believes no extent beyond its segment's end, so that a bad index can't make the drain allocate gigabytes. It made no note of what it had left out.

## Fix

The segment is now *incomplete*, like one with a bad sector. It keeps its index and isn't drained, and only the replicas that had frames beyond its end refuse to say where they end. A seal then goes on from another replica, or waits with an alarm.
The recorded lengths of [L40](L40-a-last-chunk-cut-between-frames.md) aren't enough, since they may lag a second behind an index.
A segment that has no index shows the same loss by the [filler](L33-two-damages-in-the-last-group.md) that its end lacks.

## Test

    cargo test --workspace --test store a_segment_that_is_cut_short

## Cost

There is none on a sound disk.

## Review

An independent review read the fix, and ran its test and the model of the log, which cuts segments short. It found nothing.
