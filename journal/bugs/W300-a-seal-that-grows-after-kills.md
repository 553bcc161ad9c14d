# W300: After kills alone, a seal was reopened behind its readers

## How it showed

An independent check of clients' histories found it. A lease's three servers were killed, and the primary returned late. A finished window gained a record, and a follower in offset order stopped.

## Cause

The other two had [sealed without it](L208-two-disks-seal-without-the-third.md), so its last, unacknowledged frame was put back.

## Fix

The seal waits for that disk, and so has its frame from the start. Reopening remains for a disk that was forgotten by mistake, and for seals that 0.2.0 made.

## Test

`a_server_that_returns_late_with_a_frame_in_flight_changes_nothing_that_was_read`.

## The cost

As for L208.

## The first script

The finder's script needed a seal without the third disk, and such a seal now waits with an alarm. A later independent test corrected it. The corrected form passes with the fix, and fails on 0.2.0.
