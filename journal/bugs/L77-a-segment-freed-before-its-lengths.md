# L77: A segment was freed though its replicas' lengths had failed to be recorded

## How it showed

It was found by reading the fix of [L40](L40-a-last-chunk-cut-between-frames.md), and then scripted. A drain emptied a segment, and the process then ran out of file descriptors, a sync failed, or `lengths/` was removed.
After a power cut, the replica's file was cut between two frames. The store took three of its five confirmed frames for all that it had ever had.

## Cause

A full disk must free a segment even if it has no room for a record. The code allowed that by ignoring every error, and the segment was the only other evidence of the replica's length.

## Fix

Only a full disk is excused, and since [L109](L109-a-log-freed-with-no-inode-for-a-length.md) only where that hides no length. After any other error the segment is neither removed, indexed nor compacted, and it is tried again at the next health check. A failed sync is no longer hidden by a lack of room in the same pass.

## Test

    cargo test --workspace --test store lengths::a_segment_is

The three tests of a kept segment failed before the fix. The fourth shows that the log is freed once the fault has passed. Compacting has the same rule, and no test of its own for it.

## Cost

The log doesn't shrink, and gets no new indexes, while such a fault lasts.

## What is left

Nothing beyond what L40 leaves.

## Review

An independent review scripted a lasting failure of `lengths/`, and a disk with no inodes. It found and fixed [H124](H124-a-disk-that-cannot-record-lengths.md) and [L109](L109-a-log-freed-with-no-inode-for-a-length.md).
It only read compaction, which calls the same function before it writes anything.
