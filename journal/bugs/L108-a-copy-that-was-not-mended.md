# L108: A lease's copy missed frames that a returning disk had after a bad one

## How it showed

A review of [L69](L69-a-copy-and-a-source-that-rots.md) scripted two cases, in which no two of a lease's disks are up together, and all are then destroyed.
In the first, three disks have "abcd", and only the last has a good "d", after rot in "b". The copy never took "d".
In the second, the first disk is an old image with only "a", and the next has "abcd" with rot in "b". The file was sealed as "a", with no error.

## Cause

The leader mended a copy only if the copy had a bad frame at just the place where the disks that were up stopped verifying. A copy that verified further, or simply ended there, was passed over.

## Fix

A copy is mended unless both it and its source say that they end at that place.

## Test

    cargo test --workspace --test hidden_losses -- a_third_source a_copy_with_no_bad_frame

Both failed before the fix.

## Cost

A copy that is longer than a lease's disk is compared with it too, at intervals that grow to an hour, while the seal waits.

## What is left

Nothing that is known.

## Review

An independent review read the fix and ran the tests of leases' copies, and found no fault.
