# H230: With small chunks, a first record that is too large leaves an empty file

## How it showed

The largest record rose from 256 KiB to 1 MiB. A test that sends 300,000 bytes to a cluster with small chunks then found an empty file after the refusal.

## Cause

The command line and the gateway check a record against 1 MiB before they create its file. A cluster's own limit is a quarter of its chunk, and they learn the chunk size only by opening the file.

An independent test of the clients found the same with any chunk size, for a record whose key or headers are refused.

## Fix

From level 2, any token can ask for the chunk size. The command line and the gateway run all of an appender's checks before they make a file.

## Cost

Making a file takes one or two more requests. `append` still makes its file after a second without input, or if its first line is only left out.

## Test

The tests named `leaves_no_file` in `testing/interop/test_false_successes.py`.
