# H44: A crowd's cold start causes failovers (open)

## How it showed

3,000 clients started at once on [56 virtual machines](../docs/many-machines.md). In two runs of four, four servers fell silent to their peers, which caused 92 and 95 failovers within 1.2 s. Nothing was lost.

The simulator shows the same symptom. 100 new clients each append a record to 12 files, and one of six servers is short of CPU. These are the failovers in six seeds.

| That server's steps in each 50 ms | The clients start at once | They start over 10 s |
|---|---|---|
| 25, 35 or 50 | 3 to 6 in every seed | None |
| 70 | None in three seeds, and 2 to 6 in the others | None |

## Cause

In the simulator the server's peers report it as late or silent. The likely reason is that a chunkserver runs its tasks in the order in which they become ready, so its answer to a keepalive waits behind all of its
clients' work. A burst from clients that were connected already also caused failovers, at 100 and 150 steps. We haven't shown that the virtual machines had the same cause.

## Fix

None has been tried. Clients could take turns on a chunkserver's threads, as they do on [a coordinator's](sharing-the-leader.md). That would be on the path of every append, and has
[slowed the coordinators](bug-H29-a-burst-of-opens.md), so it needs measuring on many machines.

## Test

`cargo test --workspace --test retry_storms a_crowd_that_starts_at_once`, which is expected to fail. It first checks that the same clients cause no failover when they start over 10 s.

## What is left

All of it.
