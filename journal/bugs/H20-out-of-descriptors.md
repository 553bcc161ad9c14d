# H20: A server that could open no file stalled its writers

## How it showed

In the simulator an append ended as unknown after 60 s. On real processes it took 17 s, while `status` said healthy.

## Cause

If no new segment of the log could be opened, the store tried again in silence. Appends waited with no call pending, so the disk was neither failed nor silent.

## Fix

Each time that a segment can't be opened, the waiting appends fail unless the log still has a segment to write to. Their leases then move.

## Test

    cargo test --workspace --test exhausted_servers

## Cost

A passing lack of descriptors can now cause a failover.

## Review

An independent review read the fix, and found nothing. It ran no attack of its own.

A second review read it too, and ran no attack. Appends that arrive between two tries to open a segment wait for the next try, which is a second later.
