# H62: A failed copy that a power cut brought back was taken for damaged

## How it showed

A copy was to replace a longer, partial replica of the same version, and the sync of its name failed. The old replica was then drained, and the power failed. The copy came back, and the start listed it as cut short, though it was whole. Nothing was lost.
The store's test of failing syncs showed this once it was given more seeds, so any change to the store's timing could have failed it.

## Cause

The length of [L40](L40-a-last-chunk-cut-between-frames.md) isn't recorded while a failed copy under a newer name may come back. But the drain gave the old replica the copy's very name, without a sync, and its length was then recorded.

## Fix

The drain durably removes such a copy before it renames the replica.

## Test

    cargo test --workspace --test store a_failed_copy_that_a_power_cut

## Cost

There is none unless a sync has failed.

## Review

An independent review read the change and ran its test. It found no fault, and ran no new attack.

A second review ran 10,000 seeds of each of the store's two tests of random crashes, where CI runs 2,000, and also had the directory of lengths deleted at random steps. They mix copies, drains, failed syncs and power cuts. No start found a replica shorter than its record.
