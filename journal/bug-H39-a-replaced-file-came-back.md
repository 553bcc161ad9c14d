# H39: A power cut could bring back, empty, a replica that a copy had replaced

## How it showed

Seed 31 of the store's test of random crashes found it, once [H38](bug-H38-repair-and-scans-beside-appends.md) had changed the timing of copies. After a power cut, a replica at a sealed version was all zeros.
Readers verify every frame, so none would have had a wrong answer, and the replica was one that was being removed.

## Cause

This is inferred from the files that the seed left. A copy replaced a `.partial` replica, and removed its file with no sync of the directory. The log then freed that replica's extents.
Later the copy was removed too. The power cut kept the second removal and not the first.

## Fix

A copy that replaces a file of another name syncs the directory again after removing it, before it gives up the replica's lock.

## Test

    cargo test --workspace --test store the_file_that_a_copy_has_replaced

## Cost

Such a copy makes one more sync.

## What is left

Nothing is known, unless that sync fails too.
