# L109: A disk with no room for a record freed the log that showed a replica's length

## How it showed

The fix of [L77](L77-a-segment-freed-before-its-lengths.md) excused a full disk. A review had another program take each free inode just after a drain, cut the power, and cut the replica's file between two frames. The store took three of five confirmed frames for all that it had ever had.

## Cause

A full disk freed its segments whatever they showed, so that it could make room.

## Fix

A full disk is excused only while each unsealed replica either has its end in the log, or has a durable record of its length. Otherwise it removes, indexes and compacts no segment.

## Test

    cargo test --workspace --test store lengths::a_segment_is

`…for_want_of_an_inode` failed before the fix. `…freed_once_its_lengths_are_recorded` shows that deleting another replica lets such a disk recover.

## Cost

Such a disk no longer gets room for the record by freeing its log. It stays full, and serves reads, seals and deletions, until a file is deleted or the disk otherwise has room for an empty file.
The simulated disk needs no block for a new name, so only a lack of inodes was tested.

## What is left

Nothing beyond what [L40](L40-a-last-chunk-cut-between-frames.md) leaves.

## Review

An independent review filled a disk's inodes beside two drained replicas that had no record, and then deleted each subset of them, with and without sealing the rest. The log was freed whenever a replica was deleted or all were sealed (`…recovers_once_its_replicas_are_deleted_or_sealed`).
With nothing deleted or sealed, the disk stays full. So it does while another program takes each inode that is freed. A disk that has no block for a new name is still untested.
