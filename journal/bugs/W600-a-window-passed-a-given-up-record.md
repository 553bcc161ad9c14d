# W600: A window of time left out a given-up record with no error

## How it showed

An independent test of real processes gave up on one of 20 acknowledged records that lay in two windows. If it was its window's last, `cat --since --until`, scans and splits gave nine records and no error, and only the next window failed.
If it was its window's first, a read by number did the same.

## Cause

A void has no stamp, and a time resolves to the place after the last earlier stamp. So a void always fell in the later window. A loss with no void, at a lease's end, always fell in the earlier one.
A read by number began at a stored record, which is beyond the leap.

## Fix

Resolving a time now also gives the offsets at which a loss may lie on either side of it (`Cut::undated`). A reader fails with `Lost` as it opens if a frame was given up on at one of them, and a job gets a split that fails.
A window by number also fails for a loss anywhere between its two times, since the leap can be elsewhere. `number_at_time`, which moves consumers and starts Spark's streams, goes back to the start of the leap.
No time resolves to another position, so reads that allow repeats, and trims, are as they were.

## Test

Both stories in `testing/sim/tests/stories/hidden_losses/windows.rs` failed without the fix.

## Cost

Every window that touches the time between the lost record's neighbours fails, and before it gives any record. For a lease's last record, that time lasts until the seal.
A read by time lists the amendments once more if the file has any, and reads one frame for each loss at its edge.

## What is left

These were found by reading, and have no test. A read by number that has only a start time, or a consumer that is moved to a time, can still pass a loss whose leap lies further back. That takes a wide file, or two give-ups in one lease.
A read that starts at a time may also pass a loss with no void at the very start of a chunk, since no chunk's end marks it.
