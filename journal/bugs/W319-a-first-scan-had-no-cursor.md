# W319: A first scan's cursor was None, so each run repeated everything

## How it showed

An independent test that followed the manual found it. Three nights got 1,000 rows each.

## Cause

`None` is also how `scan` is told to begin at the beginning.

## Fix

`Scan.cursor` raises, and says how to begin. No one cursor could stand for a directory.

## Cost

A program that tested the cursor for `None` must change.

## Test

`test_only_a_scan_from_a_cursor_has_one_and_it_follows_a_rename` in `testing/interop/test_rotated_files.py`.
