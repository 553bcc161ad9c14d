# L45: A table of the log could be mended to a shorter extent

## How it showed

An independent review of [H32](H32-two-unreadable-blocks.md) searched for two wrong bytes that change a table's checksum just as one other byte would. With those in both copies, a start "corrected" an extent's length, and left out a confirmed frame with no alarm.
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

A second independent review put two or three random wrong bytes in both copies of a table of 60 extents, 13,000 times. Each was mended rightly or not at all, though so few trials meet a chance match only about once.
A mended table's list of the previous group's extents isn't checked against frames. By reading, recovery never uses it, since a table is mended only where the previous group is known to end.
