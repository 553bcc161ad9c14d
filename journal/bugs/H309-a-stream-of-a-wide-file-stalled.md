# H309: A Spark stream of a wide file got nothing for a minute

## How it showed

An independent test of the clients found it. Sixteen records came after 63 s.

## Cause

Open concurrent leases are numbered only while somebody waits for that, and the stream only polled.

## Fix

`Client::followed_numbers` waits up to 2 s for the numbers of a file that has such leases.

## Cost

A trigger takes up to 2 s for each 32 wide files.

## Test

`test_a_stream_has_a_wide_file_numbered` in `testing/interop/test_rotated_files.py`.
