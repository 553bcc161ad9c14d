# H125: A copy that was under way could undo an operator's giving up on a frame

## How it showed

A review of [L69](L69-a-copy-and-a-source-that-rots.md) scripted it in the store. A verbatim copy began, a frame of the same replica was given up on, and the copy then put the rotten frame back in place of the mark. The seal would have waited for the operator again.

## Cause

L69's fix lets a copy replace a replica of the same length, and giving up doesn't take the lock that copies hold.

## Fix

A verbatim copy fails if its replica has been replaced or cut since it began. The leader makes it again if it is still wanted.

## Test

    cargo test --workspace --test store does_not_undo_that

It failed before the fix. The race wasn't scripted in a whole cluster.

## Cost

None.

## What is left

Nothing that is known.

## Review

An independent review read the fix, and found no fault.
