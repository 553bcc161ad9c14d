# W323: Windows of time repeated a resend in silence

## How it showed

A review of the documented limits found three: a window repeated a resend whose first copy was gone, gained records when a clock stepped back, and left out trimmed records. [W390](W390-a-slow-clock-empties-windows.md) has the second.

## Cause

A window took itself for a new reader, which no other had gone before.

## Fix

A read between two times assumes that all before it has been delivered, and stops with `MayRepeat` as a cursor does. A read with only a start is usually a look at recent records, and goes on as before.

## Test

`a_window_is_told_of_a_resend_whose_first_copy_was_trimmed_with_the_window_before` failed without the fix.

## Cost

A window stops even if nobody read the one before.

## What is left

Splits of a window still give the resent record.

Trimmed records are still left out with no error, and `a_window_is_told_of_its_trimmed_records` is marked. The catalog knows a trimmed chunk's time only to within the life of its lease.
So an error would also stop each job that trims what it has read, and each that asks for more than retention keeps, which the guide allows.
