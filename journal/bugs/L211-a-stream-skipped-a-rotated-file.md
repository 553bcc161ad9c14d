# L211: A Spark stream skipped records of a rotated file

## How it showed

An independent test of the clients found it. A directory's stream lacked 50 of 2,500 records, and a stream of one file never got that file's unread end.

## Cause

The stream asked about each file by path, and forgot a file that had left the path.

## Fix

Every question goes by id, and a file in the checkpoint is followed wherever it is moved. A stream of one file fails at a rotation. Following both files would still miss a third that had the path between two triggers.

An independent test of that fix found two gaps. The rotation went unnoticed if the old file had been removed, and a moved file was taken for removed while the loaded path was missing. Both are closed, and a removed file is asked about again each minute.

## Cost

Three small requests for each file at each trigger, and a few for each removed file at each start. A file that is moved out of the directory stays in the stream until it is removed. A file that enters and leaves a directory between two triggers was left to [L240](L240-a-stream-never-saw-a-passing-file.md).

## Test

The three tests of rotated and moved files in streams, in `testing/interop/test_rotated_files.py`.
