# H82: A starved server that keeps missing heartbeats keeps its excess replicas

## How it showed

At 49f3cdfb, seed 10300006 failed with "waited 120s in the liveness phase for three good copies of each chunk, and no more". A server was starved for good at seven steps in 100 ms, and missed its heartbeats every few seconds.
It had 109 excess replicas at its first audit, and no fewer at its last, two minutes later. This costs only space, since the chunks have been copied elsewhere. It breaks no more than the simulator's demand that no excess replica is left.

## Cause

An audit lists a disk, and then resolves its replicas in groups of eight. It ends when the server misses its heartbeats, and the next one begins again with a listing.
This server hardly ever stayed up for a listing and one group. The review of [H24](H24-starved-server-never-discards.md) foresaw that.

## Fix

Two were built, and the seed failed in the same way with each, so neither was kept. The first waited for an adoption's answer for as long as the server answered pings. The second also had the audit wait up to 5 s between groups for the server to return.

Both tried to make the server finish verifying its replicas, which it was asked to do because it was alone in its rack. That aim was the mistake: such a server is a worse holder than the one that it would replace.
Now a server that has gone missing and come back twice in 20 s is *flapping*. If three other servers are steady, it gets no copies, and its replica of a chunk that has three holders up is discarded and not verified.
A holder still reads the chunk first. All that the server has to do is to list its replicas and delete them.

## Test

    cargo test --workspace --test stories keeps_missing_heartbeats

The server is up for 1.5 s at a time. The test failed before the fix, and only its mark was removed.

## Cost

A flapping server's chunks stay in two racks. If it recovers, they are copied back to it, where verifying them would have cost one read.
