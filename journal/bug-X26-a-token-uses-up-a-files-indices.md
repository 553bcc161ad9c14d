# X26: One token can use up the chunk indices of a file that it shares (open)

## How it showed

[The security guide](../docs/security.md#limits) admitted it. A token that may append to a wide file can have its leases moved twice a second, and each move uses up the lease's range of chunk indices, however little it stored.
By arithmetic, the file has none left after 48 days at the least, or 3 days with chunks of 4 MiB. Every token's appends to that file are then refused, even once the first token has been revoked.
[SECURITY.md](../SECURITY.md) counts denying service to other credentials as a vulnerability, and it breaks promise 89 of [the frozen list](../testing/promises/PROMISES.md).

## Cause

A file has 2^32 chunk indices. A range is never given out again, since a lease must start above those of the file's other leases (W1), and no quota counts ranges.

## Fix

None was built, though one is possible. Wider indices would change every offset, cursor and frame. A quota on the indices that a token leaves empty needs a new ledger in the coordinators' format.
Shorter ranges would delay it, but make a busy file's leases be handed over more often.

## Test

    cargo test --workspace --test catalog keeps_moving_a_files_lease

It is marked as expected to fail. It runs on the catalog alone, with longer ranges than a leader gives.

## Cost

None.

## What is left

All of it. Nothing is lost, the file can still be read, and [an alert](../docs/guide/operations.md#tallyfsfileshortofindices) comes at half way.
