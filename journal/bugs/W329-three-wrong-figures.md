# W329: A lag of 0 with records waiting, an empty directory in Python, and a quota that spared an open file

## How it showed

An independent test that followed the manual found all three.

## Cause

The lag came from the last heartbeat. Python filled in only a file's figures. Quotas were checked only at a grant, or when a lease reported progress.

## Fix

The client confirms a lag of 0 with the file's primaries, and waits for the catalog if they are ahead. Python gives a directory's totals. The leader's sweep ends the leases of files that are over a quota, whatever put them there.

## Cost

Listing consumers takes several requests for each file with one that has caught up, and up to a heartbeat. It fails if such a file's end can't be learnt. The metrics still use the last heartbeat. Each sweep checks the quotas of 1,024 leases.

## Test

`test_the_lag_is_not_zero_just_after_an_append` in `testing/interop/test_consumers.py`, and the tests of a new quota and of Python in `test_space.py`.
