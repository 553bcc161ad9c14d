# L26: A sector of the log's last group that turns to zeros loses that group in silence (open)

## How it showed

A store confirmed a commit group, and lost power before its segment had an index. One sector of that group then turned to zeros. The next start took the group for a torn write, and told a seal that it had never had those frames.
If the other two replicas are gone too, acknowledged records are lost with no alarm. Their bytes stay in that disk's quarantine until they expire.
One flipped bit is enough if it is the only bit that is set in its sector's part of the frames.

## Cause

Those are exactly the bytes that a power cut leaves if it comes during the group's write. This is what is left of [L2](bug-L02-rot-in-the-last-group.md).

## Fix

There is none yet. With one write for each group no start can tell the two histories apart, but that doesn't rule out every fix. Two are left to try:

- A second durable write before each acknowledgement would tell them apart, and would double an append's syncs.
- A replica could remember that it cut a torn group, and a seal could wait for an operator if that replica is the only one left. A real torn write together with two lost disks would then need an operator.

## Test

    cargo test --workspace --test store turns_to_zeros

It is expected to fail.
