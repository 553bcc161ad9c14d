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

## Leaps that lie further back, and losses that begin a chunk

The first fix admitted these two, which were found by reading. The first needs no wide file: a lease whose last chunks were never reported leaps before all of them.
An independent test of the core showed that on real processes, also for `tail --order number`, which now makes the same check.

A read by number from a time now looks for a loss at any later offset, and for a lost history that may have gone on past the time. If no leap from its first number on would stop it, it fails with `Lost` as it opens.
`number_at_time` goes back to the leap instead, so a consumer that allows gaps gets some records from before its time.
A missing chunk at which the search leaves a lease now counts as undated too.

From level 2 a file records when each loss was accepted, so that no read from a later time fails. For a loss from before then, such reads can fail until the file has a record, or for a give-up a chunk, from between the loss and their time.
A read by number from before an untrimmed loss lists all the file's runs, which takes a request for each 4,096.

The tests are `a_read_by_number_from_a_time_is_told_of_a_loss_whose_leap_is_behind_it` and `a_read_by_number_from_a_time_in_a_lost_history_is_told`.
No test shows the missing chunk. `a_window_fails_for_a_loss_of_a_whole_chunk` tried to, but its give-up leaves a void, so it passes without that fix too.
