# H8: One bad sector that held no data blocked a file

## How it showed

After a power cut, one disk couldn't read a sector three blocks past its last commit group. The lease stayed unsealed until an operator gave up on a frame that had never existed.

## Cause

A start took any unreadable beginning of a block, anywhere past the last group, for a hidden table. The simulator's operator gave up on any disk with a bad sector in its log, which hid the bug from the seeds.

## Fix

A group that was written whole leaves something both where its table begins and where the copy ends. A start now suspects a hidden group only if neither place reads as zeros.
The simulator's operator gives up only on a replica that was counted as lost, and one bad sector in a table or past the last group counts as no loss.

Linux fails a whole block of 4,096 bytes at a time, and a short group used to fit in one. Every group is now at least two blocks long, so one unreadable block can't hide both of its tables.

## Test

    cargo test --workspace --test known_faults a_bad_sector
    cargo test --workspace --test store -- a_bad_sector_anywhere a_bad_sector_of_a_whole_block

## Cost

There is none beyond that of [L2](L02-rot-in-the-last-group.md) and [L26](L26-zeros-in-the-last-group.md), whose parity is the second block.

## What is left

Two unreadable blocks just after the last group still hold up a seal, which is [H32](H32-two-unreadable-blocks.md).

## Review

An independent review read the first fix, and ran its tests in the store. It found nothing new.

A second independent review ran `log_crashes.rs`, which makes a random sector or block of the log unreadable, and found nothing new. It gave what is left a marked test.
