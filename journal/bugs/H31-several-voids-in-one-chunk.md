# H31: A chunk with several voids could not be copied

## How it showed

A review of [L1](L01-rot-taken-for-the-end.md) suspected it, and a story in the simulator showed it. An operator gave up on several frames of one chunk, and the two disks that were left had rot in other frames.
Before the chunk had been copied, the third disk came back with the lost frames and rot of its own. The file was still unreadable ten minutes later.

## Cause

One disk had a void where another had the record. The seal chose between them by which disk's good frames went furthest, and the copy by the order of its sources. With several such places, no order gave the seal's digest.

## Fix

When the partial replicas add up to the seal and a copy has failed, the leader tells the next copy which disk gave each run of frames. That replaces trying the sources in other orders.
A second seal also accepts any chunk of the first one's length, where it used to ask for another count of records. Each frame in it verifies for its place, so only voids can make it differ.

## Test

    cargo test --workspace --test hidden_losses several_voids

Its second seed failed before the fix.

## Cost

`MakeCopy` has a new field. The leader walks such a chunk's replicas once more.

## What is left

Nothing.

## Review

An independent review added `a_second_seal_with_other_voids…`, which reaches a second seal with the same length and count of records and then brings the first seal's holder back. All three holders had the same bytes,
since a second seal raises the version and keeps only the holders that have its exact digest.
