# H69: A disk whose `lengths/` directory was deleted failed until a restart

## How it showed

The directory of [recorded lengths](L40-a-last-chunk-cut-between-frames.md) was removed under a running server, as a job that clears away empty files and directories might. Every seal and removal on that disk then failed. Nothing was lost.

## Cause

Only a start made the directory.

## Fix

The first call that misses the directory fails the disk, as any write error does. The disk's probe then makes the directory again, and the next health check records every length anew.

## Test

    cargo test --workspace --test store lengths_are_deleted

It failed before the fix.

## Cost

The disk is failed for a second or two, which ends its open leases.

## What is left

If records are deleted and the directory stays, each is made again only when its replica's length changes, or at the next start. Until then a cut in that replica isn't noticed by this means.

## Review

An independent review added deletions of `lengths/` and `quarantine/` at random steps to the store's random crashes, and ran 10,000 seeds of each of their two tests. Nothing that had been confirmed was lost, and no start found a replica shorter than its record.
It also deleted the directory from a full disk, which could still be emptied (`a_full_disk_whose_lengths_are_deleted…`). It found the same fault in the quarantine's directory, which is H93. Those seeds ran with a fix like H93's.
