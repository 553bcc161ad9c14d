# Limiting the catalog

**Chosen:** every path is at most 4,096 bytes and 64 names, which each directory checks from a histogram of its entries. Names and leases have a quota for the cluster and one for each token, applied
by the catalog from the token named in the log entry. A snapshot takes a part of any size.

**The problem.** An independent check, with a token for one directory, moved 32 files 3.8 KB deeper forty times. Failovers copied their paths into one part of the snapshot, which asserted on its size. Every
coordinator aborted, again at each restart, and so did `restore`. It also grew each coordinator by 634 MiB with 4 MB of deep `mkdir`s. Started with this code, the directories of the cluster that was crashing came up, and
could be backed up and cleaned out.

## Checking a move

With 2 million files under the directory, on a busy machine:

| | A move | |
|---|---|---|
| Walk the subtree | 692 ms, with the log held up | Only the walk was measured |
| Keep a high-water mark in each directory | Not built | It never falls, so a move is refused for a file that is long gone |
| **Count each directory's entries by longest and deepest path** | 6.5 µs | Exact, and not stored. Its size goes by the distinct lengths in a directory |

Making a file takes 6.8 µs and 371 bytes. The deepest `mkdir` takes 170 µs. Building all the indices at start took 4.0 s for those 2 million, beside 3.5 s to encode and decode the parts.

The depth is the catalog's rule and not the parser's, so that a request gets a refusal rather than a closed connection, and an older catalog with a deeper path can still be read.

## Quotas

A share that shrinks as the cluster fills, such as "no more than is free", always leaves room for a newcomer. But then one token's flood can stop another that is merely large, and an operator can't say what the limit is. So they are
fixed numbers. 5 million names is a week of 30,000 files rotated hourly, and 100,000 leases covers 20,000 open files while the last hour's go idle. Chunks aren't counted: the disks bound them.

Remembered answers can't be refused, so there the token that has most loses its oldest. Before, any token could flush everyone's, and a retried `rm` could then remove a newer file. They were also counted by number, though
a refusal can hold a path of 4 KB.
