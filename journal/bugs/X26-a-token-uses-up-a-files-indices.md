# X26: One token can use up the chunk indices of a file that it shares

## How it showed

[The security guide](../../docs/reference/limits.md#a-nodes-resources) admitted it. A token that may append to a wide file can have its leases moved twice a second, and each move uses up the lease's range of chunk indices, however little it stored.
By arithmetic, the file has none left after 48 days at the least, or 3 days with chunks of 4 MiB. Every token's appends to that file are then refused, even once the first token has been revoked.
[SECURITY.md](../../SECURITY.md) counts denying service to other credentials as a vulnerability, and it breaks promise 89 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

A file has 2^32 chunk indices. A range is never given out again, since a lease must start above those of the file's other leases (W1), and no quota counts ranges.

## Fix

Once a file has used 2^28 indices, the catalog limits each concurrent lease to four chunks, and four more for each whole chunk that its predecessors stored. Two empty moves a second then take 16 years to use up the rest.
To go faster, a token has to store a quarter of the offsets that it wastes, which is about what an honest writer does.

These options lost:

- Wider indices would change every offset, cursor and frame.
- A ledger of the indices that each token leaves empty has to know whose fault a move was. A token can also cause one by filling the primary's table of writers, where no request names it.
- Short ranges from the start would have every wide file's new leases handed over several times while their load grew, and run out during elections. With the threshold, only a file that has been attacked, or has taken some petabytes, pays that.

## Test

    cargo test --workspace --test coordinator keeps_moving_a_files_lease

It was marked as expected to fail, and now passes unchanged. It runs on the catalog alone, with longer ranges than a leader gives. No test runs real writers on a rationed file.
