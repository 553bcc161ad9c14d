# L22: Two replicas on one server were never repaired in a cluster of one rack

## How it showed

A dead server's disk was moved into a server that held another replica of the same chunk. Twenty minutes later the chunk was still on two servers, and there was no alarm.

## Cause

A chunk's priority compared only its holders' racks. With one rack, there was nothing to gain.

## Fix

Of two holders that are up on one server, the worse counts as lost (`ChunkHealth::liveness`). The chunk is therefore under-replicated, `status` says so, and the copy replaces that holder.
A chunk that is up only on one server is a last copy, and no excess replica is deleted on the strength of two holders that share a server.
The replication scan keeps going through the table for as long as it finds such chunks.

## Test

    cargo test --workspace --test operators disk_has_moved

## Cost

The scan compares the holders' servers for each chunk that is not in three racks. That was not measured. An idle cluster scans twice a minute, so the repair can begin that much after the move.

## Review

An independent review ran this bug's test again. It read the fix and found no fault, but ran no attack of its own.
