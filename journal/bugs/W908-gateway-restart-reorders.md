# W908: A gateway's restart reordered one shipper's batches on a wide file

## How it showed

In an independent check, batches 0 to 9, each sent after the last one's 200 and a restart of the gateway, were read as 2, 5, 7, 8, 9, 0, 3, 6, 1, 4.

## Cause

Only one writer's records are in order on a wide file. A restarted gateway has new writers, and a new writer may take any open lease, including one below the lease of the last batch. Dropping a file's writers from the gateway's cache did the same.

## Fix

The buckets of [W17](W17-two-gateways.md) now keep this order, and the barrier is gone. The rest of this file describes the first fix, as it was at c36d60f.

Before a gateway's first writer for a token and a file appends, it asks for a barrier. The coordinator hands over, as one group, every concurrent lease that exists or that overlaps one that did. Any lease that is open after that is preceded by
all the earlier ones, so both offset order (W2) and followers (W3) put the new batches after the old. A file with an exclusive lease, or with none, needs no hand-over.

We considered starting new writers on the lease with the highest offsets. That needs no hand-over, but a follower reads overlapping leases side by side and could still reorder the batches, and every shipper would crowd onto one lease.

## Test

```sh
python -m pytest testing/interop -k across_restarts_of_its_gateway
```

The probe `shipper` of `testing/promises` is the case that first showed it.

## Cost

There is one more request, in wire version 5, which a gateway makes once for each token and file. On a wide file it moves every lease, which pauses the file's writers as a merge does, and a file of over 16 leases restarts from 16.
The moves count against the token's limit, of which barriers may use 50 at once and then two a second. So when many gateways start together, a first batch may wait or get 503. It also waits for any lease of the file that is being failed over.

In one run of a debug build on a busy machine, a gateway was restarted 20 times in quick succession, on a file of 8 leases with 16 other writers, and a chunkserver was killed along the way.
The first seven batches took under 0.1 s each, and the rest 3 to 4 s, which is the limit on moves. A follower and a later read both gave all 20 in order.

## Review

An independent review restarted eight gateways together on a file of 16 leases, and one gateway on 16 files of 8 leases, with other writers running. Every file kept its order, and no lease was failed over. It did not run a file of over 16 leases.

It found that the wait had no bound. The 16 files took 35 s and then 55 s, at 4 s a file, and each request that timed out began its barrier afresh, so a token with hundreds of wide files would have had 503s for many minutes.
A gateway now keeps a file's barrier from one request to the next. The file's ordinary rotations then pass it, whatever is left of the token's limit on moves. By the defaults that takes at most about two and a half minutes, or ten times that for a file that fills no chunk.
In the simulator, with rotations every 10 s, 40 files took under 35 s, and 116 s when each attempt began afresh. The gateway itself was not timed again.

Gateways that ask at the same moment are each charged for the one hand-over that is made, which delayed the next restart's first batches by 7 s.

A second independent review read the barrier that is kept between requests (84fd07c), and found that neither a failure nor a cancellation lets an appender past it. It ran nothing.
