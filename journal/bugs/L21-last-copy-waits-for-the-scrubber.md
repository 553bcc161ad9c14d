# L21: Under a repair limit, a last copy waited minutes for the scrubber

## How it showed

Two of a chunk's three holders died. The chunk was rescued in 3 s under a limit of 0, but in 38 s under a limit of 1 MB/s, and in 288 s under 100 kB/s.

## Cause

The scrubber charged the shared budgets in advance, at its unthrottled rate. That put them deep into debt, and every copy waited for the debt to be paid.

## Fix

Last copies have buckets of their own (`coordinator/src/repair/budget.rs`), which nothing else spends from. They also spend from the ordinary buckets, so other work waits for them.
The same debt held up ordinary repair, so a scrub is now charged in advance for no more than half a second of the tightest limit.

## Test

    cargo test --workspace --test known_faults last_copy

## Cost

When last copies begin, the cluster can exceed its limit by the work that was already under way.

## What is left

A scrub reads whole replicas. So under a very low limit, a copy that is not a last copy can still wait for the budget of one replica for each disk.

## Review

An independent review ran this bug's test again. It read the fix and found no fault, but ran no attack of its own.
