# H68: Clients failed at once if they started before the chunkservers

## How it showed

A whole site was started again, and its chunkservers took 20 s longer than the rest. A writer that was started meanwhile failed as it opened its file, although it had a timeout to wait in.
Likewise, `member add` failed at once where the fix of [H66](H66-a-fifth-member-stopped-the-cluster.md) meant it to wait for learners.

## Cause

The narrowing of [W21](W21-false-end-with-three-servers-down.md) and the fix of H66 both refused with `Unavailable`, which no call to the coordinators retries.

## Fix

Both refuse with `NotYet`. A caller asks again until its timeout, and then gives the leader's reason.

## Test

    cargo test --workspace --test rolled_back_coordinators start_late

It failed before the fix.

## Cost

There is one more refusal on the wire. If no chunkserver comes, `ls` takes its whole timeout to say so.

## What is left

Nothing is known.

## Review

An independent review added a test of `member add`'s request, which is tried until its timeout and no longer, and succeeds if the learner catches up meanwhile (`cargo test --workspace --test simulated wait_for_a_learner`).
