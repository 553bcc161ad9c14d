# L212: A Spark stream's first batch wasn't replayed as it was

## How it showed

An independent test with other people's programs found it. After a restart with `since=30s` the sink had 1 of 1,001 records. After a trim it had 411 of 1,000.

## Cause

Spark saves only a batch's end. The start of batch 0 was computed from the clock again, and a new file's first batch began at whatever was oldest by then.

## Fix

The end offset also has the batch's start in each file, and how far a new file had been trimmed. Offsets of 0.2.0 are read as before.

## Cost

A trim that lands while a file's first batch is planned now fails the query, as it does for later batches.

## Test

`test_a_first_batch_is_replayed_as_it_was_or_fails` in `testing/interop/test_rotated_files.py`.
