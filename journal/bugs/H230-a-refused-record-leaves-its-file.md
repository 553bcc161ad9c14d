# H230: With small chunks, a first record that is too large leaves an empty file

## How it showed

The largest record rose from 256 KiB to 1 MiB. A test that sends 300,000 bytes to a cluster with small chunks then found an empty file after the refusal.

## Cause

The command line and the gateway check a record against 1 MiB before they create its file. A cluster's own limit is a quarter of its chunk, and they learn the chunk size only by opening the file.

## Why it is open

A token that may only append has no call that gives the chunk size without a file. The refusal for a missing file could carry it. The default chunks of 64 MiB aren't affected.

## Test

The case `large` of `test_an_append_whose_first_record_is_refused_leaves_no_file` in `testing/interop` is expected to fail.
