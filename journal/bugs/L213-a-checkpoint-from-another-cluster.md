# L213: A Spark checkpoint from another cluster skipped records

## How it showed

An independent test with other people's programs found it. A stream gave the last 500 of 1,500 records of a rebuilt cluster.

## Cause

The offset had only files' ids, which every cluster gives out.

## Fix

The offset names its cluster. A place beyond its file's end fails too. A checkpoint of 0.2.0 has only that second check until its next batch.

## Cost

None.

## Test

`test_a_checkpoint_from_another_cluster_is_refused` in `testing/interop/test_rotated_files.py`.
