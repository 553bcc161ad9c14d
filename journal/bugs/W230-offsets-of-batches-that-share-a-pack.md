# W230: The gateway gave concurrent batches each other's offsets

## How it showed

It was found by reading the gateway's append path for its cost. Four connections then posted 400,000 lines to one file, and the replies held only 342,119 different offsets. The records themselves were stored correctly, and no release had the bug.

## Cause

To save memory, a request keeps one acknowledgement for each run of its records that share a pack, and adds one to the offset for each further record. But requests from one address share an appender, so two that run on different
threads take turns within a pack. Numbered batches build their own packs, and the command line has its appender to itself, so neither was affected.

## Fix

A record extends a run only if its sequence number follows that run's.

## Test

`test_batches_that_share_packs_each_get_their_own_offsets`, in `testing/interop/test_gateway.py`, compares every offset in the replies with a read of the file. It failed before the fix.
