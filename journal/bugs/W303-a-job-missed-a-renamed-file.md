# W303: A directory's job missed a file that was renamed within it

## How it showed

An independent test of the clients found it. With a rename every 20 ms, 61 of 1,849 jobs lacked a whole file, and succeeded.

## Cause

`files_at` walked one directory at a time and kept only paths. Each path was opened later, when it could be another file's.

## Fix

`Client::find_files` lists the tree in order of id with `ListFiles`, which no rename within the tree changes, and opens each file by id. A file that is removed in between counts as removed before the job.

## Cost

`ListFiles` passes over all the cluster's files, and waits its turn among the leader's searches. The time was not measured.

## Test

`test_a_job_has_a_file_that_is_rotated_while_it_is_planned` in `testing/interop/test_rotated_files.py`.
