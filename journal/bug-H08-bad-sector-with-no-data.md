# H8: One bad sector that held no data blocked a file (partly open)

## How it showed

After a power cut, one disk couldn't read a sector three blocks past its last commit group. The lease stayed unsealed until an operator gave up on a frame that had never existed.

## Cause

A start took any unreadable beginning of a block, anywhere past the last group, for a hidden table. The simulator's operator gave up on any disk with a bad sector in its log, which hid the bug from the seeds.

## Fix

A group that was written whole leaves something both where its table begins and where the copy ends. A start now suspects a hidden group only if neither place reads as zeros.
The simulator's operator gives up only on a replica that was counted as lost, and one bad sector in a table or past the last group counts as no loss.

## Test

    cargo test --workspace --test known_faults a_bad_sector
    cargo test --workspace --test store a_bad_sector_anywhere

## Cost

There is none beyond that of [L2](bug-L02-rot-in-the-last-group.md).

## What is left

Linux fails a whole block of 4,096 bytes at a time. If that block is the very one after the last group, it could hold a whole short group, and nothing on the disk can show that it doesn't. The seal then still waits for an operator, if no replica of the lease is live.
Making every group at least two blocks long would close this, and double the shortest write. `a_bad_sector_of_a_whole_block…` shows it, and is expected to fail.

## Review

An independent review read the fix, and ran its tests in the store. It found nothing new, and did not try to fix what is left.
