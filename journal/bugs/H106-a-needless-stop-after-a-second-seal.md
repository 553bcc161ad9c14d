# H106: A reader that had forgotten writers stopped for no reason after a second seal

## How it showed

Seed 11004791 of the simulator found it, on commit `49f3cdfb`. A follower of a wide file read frames from a provisional chunk, and forgot writers to make room for others. The chunk's only holder was wiped, and a second seal cut those frames.
The follower then stopped at a resent record with `MayRepeat`, although no acknowledged record was lost and its cursor named every record that had been cut. By default a reader forgets writers only after it has met over 100,000.

## Cause

The fix of [W51](W51-a-cut-behind-a-forgotten-writer.md) has a look-back expect a frame where an eviction ended, unless that frame was provisional. It guessed that from whether the frame's writer had a provisional delivery.
The guess was wrong for a duplicate, which isn't delivered, and for the very record at which the eviction took place, whose delivery is noted only afterwards. It was also wrong the other way, for a committed frame of a writer that had an earlier provisional record.

## Fix

The table of writers notes whether each writer's last frame was committed when it was seen, by the reader or by a look-back. Only such a frame is expected.

## Test

    cargo test --workspace --test scripted only_provisional_frames

It failed before the fix with `MayRepeat`. With the fix, the seed takes the same steps up to that error, and then passes.

## Cost

Each remembered writer has one more flag. No format or message changed.

## What is left

Nothing is known.

## Review

An independent review looked for a silent repeat, and found none. An eviction that ends at a provisional frame also covers the last offset that was delivered while that lease was open, so a look-back still expects a frame there.
It added `…repeats_nothing_after_a_cut_below_the_provisional_frames`, in which the second seal cuts those deliveries too.
