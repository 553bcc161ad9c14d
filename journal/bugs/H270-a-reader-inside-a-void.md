# H270: A reader that had stopped between two frames could never go on once one void replaced both

## How it showed

In seeds 2359 and 803618 a follower had read a frame that later became unreadable on its last disk, together with the next frame. An operator gave up on it. The follower then retried for ever, with "the frame is damaged on every replica".

## Cause

A void reaches to the next frame that any disk has, so it can cover several frames. The reader's position was in the middle of it, where no header is.

## Fix

When every replica seems damaged at its position, and a frame before that in the same chunk has been given up on, the reader reads up to its position from there. If it is inside a void, it stops with `Lost`, or goes on past the void if it allows repeats.

## Test

`a_cursor_between_two_frames_that_one_void_has_replaced_stops_there_or_goes_on`. Both seeds failed without the fix.
