# H24: A starved server never discarded a stale replica

## How it showed

Seed 3106207 failed. An audit resolved 16 of a disk's 419 replicas before the server missed a heartbeat, and the next audit began again.

## Cause

An audit sent its discards only at the end of each batch of 512 replicas, which never came.

## Fix

An audit also sends the discards that it has gathered every 2 s.

## Test

    cargo test --workspace --test slow_sources never_finishes_an_audit

Any change to the code makes a seed take another path, so the passing of seed 3106207 would show nothing.

## Cost

A slow audit commits up to one more log entry every 2 s.

## Review

An independent review wrote the test, in which a slow server never stays up for a whole audit. With the fix switched off, none of its 200 stale replicas is discarded, and with the fix the test passes.
The test demands progress, and not that every stale replica goes. A server that never stays up for one group of eight verifications still discards nothing. That was only read.
