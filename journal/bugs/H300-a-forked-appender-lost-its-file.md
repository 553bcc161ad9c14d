# H300: A forked appender and a scan from a cursor didn't follow a rename

## How it showed

An independent test of the clients found it. After a rotation, the child's appender raised `NotFound`, and the scan failed.

## Cause

Both looked the path up again.

## Fix

Both keep the file that they found. The gateway's appenders no longer look twice either.

## Cost

None.

## Test

`test_a_forked_appender_follows_its_file` and the test of a scan from a cursor, in `testing/interop/test_rotated_files.py`.
