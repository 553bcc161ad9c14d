# L45: A table of the log could be mended to a shorter extent

## How it showed

An independent review of [H32](bug-H32-two-unreadable-blocks.md) searched for two wrong bytes that change a table's checksum just as one other byte would. With those in both copies, a start "corrected" an extent's length, and left out a confirmed frame with no alarm.
Rot would very seldom do that by chance.

## Cause

A corrected table was checked against the first frame of each extent, which says nothing of the extent's length.

## Fix

Each extent must now end exactly where its chunk's run of frame headers does.

## Test

    cargo test --workspace --test store matches_the_checksum_by_chance

It failed before the fix.

## Cost

A table isn't corrected in that way if a frame's header in its group has rotted too. The seal then waits.

## Review

An independent review read the change and ran its test. It found no fault, and ran no new attack.
