# H71: One slow turn left a principal behind all the work of a crowd

## How it showed

While [H29](H29-a-burst-of-opens.md) was being fixed, a simulated client couldn't get its first call answered in 3 s, while a hundred others were served.

## Cause

A fair queue always served the principal that had been charged least. One that was 4 ms ahead, as after being preempted once, had to wait until every other had been charged 4 ms too. Among 3,000 tokens or addresses that have
work waiting, that is 12 s of the leader's time.

## Fix

A principal goes next once it has been passed over 256 times, and twice more for each principal in line (`rpc/src/fair_queue.rs`). Such turns are at most half of all.

## Test

`cargo test --workspace --test calls one_slow_turn`

## Cost

A principal whose turns cost over 256 times as much as a busy rival's gets more than an equal share of the time.

## What is left

Nothing that we know of.

## Review

An independent review found that the fix didn't hold in a queue with spare turns, and mended that as [H72](H72-starved-by-light-users.md).
