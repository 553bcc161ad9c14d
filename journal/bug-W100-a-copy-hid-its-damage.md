# W100: A copy that still had a rotten frame took its replica off the list of damage

## How it showed

A review of [L69](bug-L69-a-copy-and-a-source-that-rots.md) scripted it in the store. A verbatim copy replaced a damaged replica, and the disk reported no damage until the replica was next read.

## Cause

Installing a file forgets what was known of the one that it replaces. Other copies are verified as they arrive, but a verbatim one isn't.

## Fix

A replica that was listed as damaged is listed again once the copy is installed, and the store scans it to find out.

## Test

    cargo test --workspace --test store stays_damaged_until

It failed before the fix.

## Cost

One scan of the replica.

## What is left

Nothing that is known.
