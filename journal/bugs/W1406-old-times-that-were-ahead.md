# W1406: A search by time passed old records whose times were ahead

## How it showed

An independent review of the known issues found the limit in the promises. It took a partition of over 16 MiB with records from before level 3.

## Cause

Those records' writers logged no leads, and the search took that for none.

## Fix

The leader says where such records end, and the gateway reads them once to find their greatest lead.

## Test

`a_search_finds_a_record_from_before_level_3_whose_time_was_ahead`.

## Cost

That read is repeated for each gateway, token and restart. A large partition's first search times out and is retried until the read is done.
