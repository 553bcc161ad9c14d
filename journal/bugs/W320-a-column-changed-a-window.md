# W320: Choosing the column `number` changed a window's records

## How it showed

An independent test that followed the manual found it. A window of a wide file had 800 rows, or 200 with that column.

## Cause

The column made the scan a read by number, whose window is one range of numbers. Concurrent leases' records aren't numbered in order of time.

## Fix

Such a scan finds the window's offsets as any other does. It reads the numbers of every run in those chunks, and leaves out the frames at other offsets.

## Cost

It lists the file's runs from the window's start to the file's end, and may read a lease's life of records beyond each bound. A job whose last window was read by 0.2.0 with that column has a different boundary there.

## Test

`test_the_column_number_changes_no_window_of_a_wide_file` in `testing/interop/test_numbered_reads.py`.
