# L31: Giving up on a chunk's hidden end dropped the lease's later chunks

## How it showed

A search for twins of [L30](L30-giving-up-beside-an-old-image.md) found it. Two of a lease's disks were wiped, and on the third a run of bad sectors took the commit groups with the end of its first chunk.
After `repair give-up`, the file had 2 of its 26 acknowledged records, though 21 more were whole on that disk.

## Cause

No table said that the chunk had had more frames, so giving up wrote no mark. The chunk then ended with no pad, and a seal keeps nothing after such a chunk.

## Fix

If the disk has a later chunk of the same lease, giving up marks all the rest of the chunk as lost. Voids and a pad fill it, and the seal goes on.

## Test

    cargo test --workspace --test hidden_losses hidden_end

The bad sectors take the end of one chunk, or a whole chunk too. The first case was seen to fail before the fix.

## Cost

The voids may be as long as a chunk, since nothing says where its pad was.

## What is left

Nothing.

## Review

An independent review found a twin that needed no operator and gave no alarm: a file that is cut between frames, or is missing. That was [L32](L32-a-replica-cut-between-frames.md).
