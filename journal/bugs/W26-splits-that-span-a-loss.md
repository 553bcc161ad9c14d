# W26: A job of splits could repeat a record that an open lease then lost

## How it showed

A review of [L1](L01-rot-taken-for-the-end.md) suspected it, and a scripted test showed it. One split delivered a record from an open lease. An operator then gave up on that frame, and a later split delivered the resent copy, with no error.

## Cause

A split's look-back took every void in an earlier split to be older than the job. That holds for finalized chunks, but splits also cover open leases up to their commit marks.
Splits leave out leases that are granted after they were begun, so the resent copy has to be in the successor of a lease that was still draining, and that lease has to fail while the splits are being made.
A seal that cut such a lease short, after a loss on all three disks, had the same effect.

## Fix

Each split lists what the earlier ones have of each open lease. A void there counts as a record that may have been delivered, and so does a cut, which is noticed as it is for a cursor ([W15](W15-a-repeat-after-three-losses.md)).
The split then fails with `MayRepeat`, and goes on if repeats are allowed.

## Test

    cargo test --workspace --test scripted a_job_of_splits_repeats_nothing

Its case with a void was seen to fail before the fix.

## Cost

A split carries two offsets for each open lease before it. An older split is still read.

## What is left

Nothing.

## Review

An independent review read the fix and ran its test again, and found no fault. It made no attack of its own.

A second independent review did the same. It read how a split treats a provisional chunk, which `open_before` leaves out, and found that safe because no split begins above one. It made no attack either.

A third independent review attacked it with [a test against a model](../hunt-readers.md), which gives voids and cuts to closed leases between a job's splits, and found no fault. That is weak evidence: with the check of cuts taken out the test failed in one seed of 51,
and with the check of voids taken out in none. The case needs a commit mark from a lease that is already closed, which W9 rules out, so the model has to allow those.

A fourth independent review had the model put a void in each closed lease just before the split that follows it. With the check of voids taken out, 2 seeds of 150 then failed with a silent repeat.
