# L240: A Spark stream missed a file that came and went between two triggers

## How it showed

The fix of [L211](L211-a-stream-skipped-a-rotated-file.md) left it. A log that is rotated into an archive twice between triggers lost its middle file, in silence.

## Cause

A stream learnt of files only by listing its directory.

## Fix

From level 2, the catalog numbers and remembers each move of a directory, or of a file to another directory. The checkpoint has the next move's number, and each trigger takes in the files that have left since. If the moves have been forgotten, the query fails.
A count of departures for each directory would have been smaller, but could only have failed the query.

## Cost

The catalog keeps up to 16 MiB of moves, and each trigger makes one more request. Whoever makes about 100,000 moves between two of a stream's triggers fails it.

## Test

`test_a_stream_has_files_that_came_and_went_between_two_triggers` in `testing/interop/test_rotated_files.py`.

## What an independent test of the fix found

A file was missed if it was moved out with its directory, moved again, and its old parent was removed, all between two triggers. `EarlierTree` undid moves, but not removals, so it never visited that parent.

Each move now records all the directories above its node, at eight bytes each, and `EarlierTree` puts those back. That holds when they are purged too. Recording removals instead would have let a large clean-up push the moves out, and fail the streams that were stopped meanwhile.
`test_a_stream_has_a_file_that_was_moved_twice_though_its_old_directories_are_removed` failed without the fix.
