# W323: Windows of time repeated a resend, and left out trimmed records, in silence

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

## Splits, and trimmed records

The first fix left two things. A window's splits still gave the resent record, and now make the same assumption as its reader.

Trimmed records were left out, since the catalog kept nothing of a trimmed chunk's time. From level 2 each file has the time of its newest trimmed row, and a window that starts no later fails with `WindowTrimmed`.
A row's time can be a lease's life after its last record, so that alone would also stop a job that trims what it has read. Three rules prevent most of that:

- If a frame from before the window is left, the trimmed ones are older still. This doesn't hold for concurrent leases, whose newest trimmed row is kept apart.
- A trim to a time keeps the chunks whose rows aren't from before that time.
- A window that ends before its file was made lacks nothing.

We considered failing every read whose start has been trimmed. But somebody who asks for `--since 7d` of a file that keeps a day expects what there is, as from `journalctl` or Kafka, and so does a stream that starts at a time.
A read between two times is a job's share of the file, and a part of it is a wrong answer. So only that fails.

`a_window_is_told_of_its_trimmed_records` was marked as failing, and the test above failed for splits. The cost is one more request for each window, three after a recent trim, and a few bytes for each file.

## Trims from before the upgrade was finalized

Those have no time, and at first no window heard of them. Below level 2 a window now takes any trim for a later one, and at level 2 such a trim counts as made at the finalizing.
The window is then whole only if an earlier frame is left, in a lease that no trimmed lease overlaps. A trim to such a time keeps the chunk with that frame, so that a narrow file's job can still trim what it has read.
`a_window_is_told_of_records_that_were_trimmed_before_the_upgrade_was_finalized` got an empty window without the fix.

## What is left

A window can fail though it lost nothing, if a trimmed chunk was still open at its start and no earlier record is left, or the file was wide.
