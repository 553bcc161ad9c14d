# H124: A disk that could never record a length seemed healthy, and never freed its log

## How it showed

A review of [L77](L77-a-segment-freed-before-its-lengths.md) made each try to create a record fail, as a wrong owner of `lengths/` would. The disk was reported as healthy, so it would have taken appends until its log had filled it.

## Cause

Each failure marked the disk as failed, but the probe that followed at once didn't touch `lengths/`, and passed. Since L77's fix, the log isn't freed meanwhile.

## Fix

A disk takes writes again only once it has recorded every length too. Until then it counts as failed, with the usual alarm.

## Test

    cargo test --workspace --test store has_failed_until_it_can

It failed before the fix.

## Cost

One pass over the disk's replicas in memory when a disk recovers.

## What is left

Nothing that is known.

## Review

An independent review read the fix, and found no fault. It also checked [the test that the fix had weakened](../replaced-tests.md#a-probe-without-a-sync-h124).
