# H70: A disk with no free inode couldn't start if a replica's file had gone

## How it showed

A replica's file was deleted, and the disk's inodes were used up. The disk then couldn't be opened, so none of its other replicas could be read or deleted.

## Cause

A start makes an empty file for each replica that has a [recorded length](L40-a-last-chunk-cut-between-frames.md) and no file.

## Fix

If there is no room for a new file, the start makes a hard link to the record, which is an empty file too.

## Test

    cargo test --workspace --test store no_inode_for_a_file

It failed before the fix. It runs on a simulated disk only.

## Cost

Whatever is drained into such a file keeps its blocks until the record is removed with the replica.

## What is left

The start still fails if the file system has no room for a link either.

## Review

An independent review had the log's frames drained into such a link, sealed the replica shorter, and cut the power at 58 points of that, under 20 seeds each. The next start always finished the seal, with the right bytes.
`a_file_that_borrows_its_records_inode…` keeps 18 of those points. This too ran only on a simulated disk.
