# L32: A last replica that was cut between two frames took the lease's later chunks with it

## How it showed

The fix for [L31](L31-giving-up-on-a-hidden-end.md) left a suspicion, and an independent review showed it in the simulator. Two of an unsealed lease's disks were lost. On the third, the drained file of
one chunk had been shortened to a frame's end, as a file system's repair may do. A reader got 6 of 26 acknowledged records and no error, though 18 more were whole on that disk.

## Cause

What was left of the file verified, so the disk said that it had never had another frame. The chunk then ended with no pad, and a seal keeps nothing after such a chunk. A file that was missing altogether counted in the same way.

## Fix

A disk writes each lease's frames in order, and a start keeps nothing of a lease after a torn write. So a later chunk on the same disk shows that the earlier one was once whole there.
The disk now answers that it has lost the next frame. The seal takes it from another disk, or waits with an alarm. `repair give-up` then fills the rest of the chunk with voids, and the later chunks are kept.
A copy of an unsealed lease goes on past such a chunk too.

## Test

    cargo test --workspace --test hidden_losses cut_between

The file is cut in its middle, before its pad or to nothing, or is removed. The seal rests on that disk, or on its copy. The first case was seen to fail before the fix.

## Cost

Two rare cases, which were found by reading and not run, now ask for `repair give-up` where they used to end the lease. In one, a write fails at a chunk's end, the next chunk's write succeeds, and all three servers stop before
any other disk has that end. In the other, a restored catalog has an unsealed lease whose first chunks the lost history had trimmed.

## What is left

Nothing. A cut with no later chunk after it was [L40](L40-a-last-chunk-cut-between-frames.md).

## Review

An independent review ran the tests again, and one attack: two disks are wiped, and all three servers lose power just after `repair give-up`. It held, for a file that was cut and for one that was missing (`giving_up_on_a_replica_that_is_cut…`).
It only read the rest, and found no way for the fix to shorten a seal.
