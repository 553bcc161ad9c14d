# H190: Erasing a segment could panic the server of a full disk

An independent reading found this before any release had it.

## Cause

A full disk compacts the segment that would shrink most, by an estimate that counts one table entry for each live extent. Compacting merges a replica's extents in the file, but not in memory, so the estimate for a second copy can exceed the file's size.
Such a segment used to be left out. Once [erasing](../erasing-purged-records.md) made it a candidate, the subtraction overflowed. Release builds check for that too.

## Fix

A segment that wouldn't shrink has a gain of zero.

## Test

    cargo test --workspace --test store compacting_would_not_shorten

## What is left

A compacted segment's old file becomes the reserve. If another program takes every freed block, compacting a short segment therefore leaves too little room for the longer ones, and their purged records stay until the disk has room. `docs/security.md` states that limit.
