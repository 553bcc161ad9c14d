# W13: A torn write could give a replica a frame that a client planted

## How it showed

In the simulator, a record held a frame that verified in another chunk. Its segment was used again, a write to it was torn, and the other chunk's replica reported that frame as its own.

## Cause

A frame's checksums have no secret in them, and a torn write exposed the bytes of the segment's earlier use.

## Fix

A segment's file is never used again, so a torn write exposes only zeros. This is part of the fix of [L2](L02-rot-in-the-last-group.md).

## Test

    cargo test --workspace --test store a_torn_write_does_not_give

## Cost

It is counted under L2.

## Review

An independent review read the change to the start of a store, and ran the tests of the store. It found nothing, and wrote no attack of its own on this fix.

A second review read every path that writes a segment or a replica's file, and found none on which a torn write exposes a record's earlier bytes. It ran the store's tests, and no new attack.
