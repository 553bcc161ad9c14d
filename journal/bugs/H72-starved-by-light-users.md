# H72: A stream of light users kept a heavier one waiting

## How it showed

An independent review attacked the fix of [H71](H71-starved-in-a-crowd.md), whose test used a queue with no spare turns. The queues of a node's threads do have them. In such a queue a principal was passed over a thousand times, and still had no turn.

## Cause

Light users take spare turns as they arrive, without joining the line. While enough of them overlap, the turns under way never fall to the number that others may have. So the principal that had waited too long was first in line, and had no room.

## Fix

A principal that has waited too long may take a spare turn (`rpc/src/fair_queue.rs`).

## Test

`cargo test --workspace --test calls a_stream_of_light_users`, which failed without the fix.

## Cost

A flood may hold a spare turn for one poll in every 256 or more.

## What is left

Nothing that we know of.

## Review

An independent review found no way to keep an overdue principal waiting, since a turn that ends is offered to the line first. It found that an overdue turn put newcomers behind a flood, which is fixed as [H53](H53-newcomers-behind-a-flood.md).
