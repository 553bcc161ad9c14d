# H61: A power cut in the middle of a long table passed for damage

## How it showed

A commit group had frames of 400 replicas, and fitted in earlier filler. The power failed when the drive had written the group's first two blocks. The next start took that for a confirmed group whose two tables had been destroyed.
So every partial replica on the disk refused to say where it ended. If the power had failed in that way on all of a chunk's servers, its seal would have waited for an operator.

## Cause

The fix of [L33](L33-two-damages-in-the-last-group.md) looks for filler only in a group's first 8,192 bytes when it finds no sound table. A table of more than 291 extents, counting those of the group before it, is longer than that.
A write could reach all of those bytes, and miss both the rest of the table and its copy.

## Fix

A group whose table is longer than its lead is always written in two steps, so its copy of the table is durable before its lead is touched. A start could instead look as far as the table claims to reach, but then a count that had rotted would pass for a torn write.

## Test

    cargo test --workspace --test store in_the_middle_of_a_long_table

## Cost

Such a group takes two syncs even where it would fit in filler. It has over 20 KiB, so it usually took two already.

## Review

An independent review read the change and ran its test. It found no fault, and ran no new attack.

A second review ran 300 seeds of the model of the log with 140 to 450 replicas appending at once, and with failed writes and power cuts at random steps, but no damage. No confirmed frame was denied, and no start needed an operator.
It didn't check that those seeds would find the bug with the fix undone.
