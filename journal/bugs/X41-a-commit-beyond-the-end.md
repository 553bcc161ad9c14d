# X41: A consumer's owner could commit records that had yet to be appended

## How it showed

The fix of [X30](X30-any-reader-could-take-a-consumer.md) left it. It takes a handmade request.

## Cause

The catalog takes any number that a live lease has reserved, since it learns of appends a heartbeat late.

## Fix

Before it proposes a commit, a claim or a seek beyond the catalog's numbers, the leader asks the primary for its commit mark.

## Cost

A consumer that has caught up waits one more round trip for each commit, and retries while the leader can't reach the primary.

## Test

`test_no_commit_passes_records_that_have_yet_to_be_appended` in `testing/interop/test_consumer_owners.py`.
