# L38: An excess replica was deleted although its chunk's holders had all rotted

## How it showed

In the simulator, a server stayed away until its chunk had been copied elsewhere. The same frame then rotted in all three holders, and nobody read it. The server returned with the only good replica, and was told to delete it.

## Cause

A holder counted as good unless it was known to be damaged, and a scrub may be two weeks away.

## Fix

Before an excess replica that an audit has found is deleted, the chunk's newest holder verifies the whole chunk. If it can't, it is listed as damaged, and the excess replica takes its place.
One holder is enough to show that the deletion destroys no last copy of a frame. A holder that has just been replaced is deleted with no further read, since its successor has verified every frame.

A lease's own replicas still become holders unread (S11), and that loses nothing. No replica is deleted on their word alone: a chunk has an excess replica only once some holder has been given a verified copy or has verified its own,
and that newer holder is the one that is asked.

## Test

    cargo test --workspace --test hidden_losses an_excess_replica

## Cost

Each excess replica costs one read of its chunk, within repair's budgets. So a server that returns after its chunks were copied takes longer to empty, and under a limit of 0 it is emptied only if its disk is full. Speed wasn't measured.

## What is left

A holder that has verified the chunk in the last 30 s, or for a seal in the last ten minutes, doesn't read it again. Rot after that read counts as a loss, as it does after any other.

An audit orders a disk's excess replicas once. If a chunk loses its holders while that audit is under way, its excess replica is kept, but becomes a holder only when its turn comes. Rebalancing waits for a returning disk's first audit, which now takes longer.

## Review

An independent review found that the rereads held up a rescue. Under a limit of 0, a returning server had the only good copies of five chunks among 195 excess replicas, and those chunks stayed unavailable for minutes.
An audit now takes the neediest chunks first, and tells a failing copy of its replica. The test is `an_excess_replica_that_is_the_last_good_copy…`, which also shows that the audit ends once the limit is lifted. A drain doesn't wait for these deletions.
