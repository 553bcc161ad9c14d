# H93: Disks whose `quarantine/` directory was deleted kept failing, and appends stopped

## How it showed

The guide tells an operator to delete or move away what is in `quarantine/`. On real processes, the directory itself was removed from four running servers, and a backup was then restored.
Each attempt to set a replica aside failed its disk, which passed its probe and failed again. There were 36 failovers in 30 s, and appends stopped. Nothing was lost.

The report of a [late replica](L29-a-seal-from-one-old-image.md) also never ended if it had been moved away with its directory.

## Cause

Only a start made the directory, as in [H69](H69-a-deleted-directory-of-lengths.md). A seal that cuts a replica needs it too, and so does the compaction of a full disk's log, which lists it.

## Fix

The disk's probe makes the directory again, after it has checked the disk's identity. A sweep and a compaction take a missing directory for an empty one.

## Test

    cargo test --workspace --test store -- quarantine_is_deleted whole_quarantine

Both failed before the fix. No test has a compaction meet the missing directory.

## Cost

The first call that misses the directory still fails the disk for a second or two, which ends its open leases. Each probe syncs the directory.

## What is left

Nothing.

## Review

An independent review ran these tests, and found no fault. By reading, the new directory is synced into its parent before the disk is used again, so a power cut can't take away what is then moved into it.
