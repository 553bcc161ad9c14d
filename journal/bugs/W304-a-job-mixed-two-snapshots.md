# W304: A job over a directory's snapshot took a file from another snapshot

## How it showed

An independent test of deleting and moving data found it. The job had 15 of 1,005 records.

## Cause

Each listed path was resolved again, to the nearest snapshot of that name.

## Fix

The pins that were listed are opened by id. A listing also fails if its ids aren't consecutive, which means that another snapshot took the name between two pages. No test forces that.

## Cost

One more request for each job.

## Test

`test_a_job_over_a_directorys_snapshot_ignores_a_nearer_one_of_that_name` in `testing/interop/test_rotated_files.py`.
