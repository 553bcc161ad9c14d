# H910: A freeze put off the next drain of a segment

## How it showed

The simulator found it, in seed 1588 at `24fb5d02`. After its read errors had passed, a sealed replica stayed in the log for over 120 s. No data was lost.

## Cause

The rest after a failed drain doubles, up to ten times as long as the try took, since a bad sector can stop the whole drive. The try was timed by the clock, so a freeze of the process counted as the drive's time.
The seed freezes its servers for minutes on end, and the rest had grown to 160 s.

## Fix

A try is timed by the watchdog's ticks at which a call was pending. Compaction, the shelf and the rereading of incomplete segments use the same measure.

## Test

`a_freeze_during_a_drain_that_fails_does_not_put_off_the_next_try`, among the store's tests.

## Cost

A try is timed only to within 50 ms.
