# W328: A read by number reported damage on sound disks

## How it showed

An independent test of whole-system histories let a chunk fill while its primary couldn't report. `cat --from-number`, at a number in the next chunk, stopped with "damaged on every replica".

## Cause

The reader sought the number in the last chunk that the catalog knew. The holder's search passed the pad, and answered with the position after it. A stream that started there never saw the pad, and took the missing bytes for damage.

## Fix

A search by ordinal stops before the pad, so the stream reads the pad and goes on to the next chunk.

## Test

`a_read_can_start_at_a_number_in_a_chunk_that_the_catalog_has_yet_to_hear_of` got `Damaged` without the fix.

## Cost

None.
