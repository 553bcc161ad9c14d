# H39: A power cut could bring back, empty, a replica that a copy had replaced

## How it showed

Seed 31 of the store's test of random crashes found it, once [H38](H38-repair-and-scans-beside-appends.md) had changed the timing of copies. After a power cut, a replica at a sealed version was all zeros.
Readers verify every frame, so none would have had a wrong answer, and the replica was one that was being removed.

## Cause

This is inferred from the files that the seed left. A copy replaced a `.partial` replica, and removed its file with no sync of the directory. The log then freed that replica's extents.
Later the copy was removed too. The power cut kept the second removal and not the first.

## Fix

A copy that replaces a file of another name syncs the directory again after removing it, before it gives up the replica's lock. The store remembers a replaced file until its removal is known to be durable,
and so it does an older file that a start finds. A replica is removed only after those files have gone for good (`Disk::remove_replaced_files`).

## Test

    cargo test --workspace --test store the_file_that_a_copy_has_replaced
    cargo test --workspace --test store a_copy_outlasts

## Cost

Such a copy makes one more sync. If the older file can't be removed, the disk counts as failed until a probe succeeds, and the replica's own removal fails too.

## What is left

Nothing is known.

## Review

An independent review found two more ways to the same fault, and fixed both. Each has a test that was seen to fail with the fix switched off.

- The first fix ignored a failure of its sync. Seed 4764 of the random crashes with short runs then brought back a sealed replica as 507 zeros, which confirms the cause.
- A start that found both files moved the older to quarantine with no sync.

The review agrees that this lost no data. The file comes back only in place of a replica that the coordinator had ordered removed, and it becomes a holder again only by an adoption, which verifies it.

A second independent review read those two fixes, and found no fault. It ran nothing.

A third independent review ran both of the store's tests of random crashes on 16,000 seeds each, which is eight times the usual number. None failed.
