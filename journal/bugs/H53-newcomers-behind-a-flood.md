# H53: An overdue turn put newcomers behind a flood

## How it showed

It was found in a review of [H72](H72-starved-by-light-users.md), and came with the fix of [H71](H71-starved-in-a-crowd.md). One principal had two turns of a second each, beside another's flood of short ones. A light user then waited for over 256 of the flood's turns before each of its own.

## Cause

A queue's virtual time moved up to the charge of whoever got a turn. An overdue principal may be far ahead of the rest. Newcomers started from that time, and the flood, which was already in line, kept its lower charge.

## Fix

Virtual time doesn't move past the least charge in the line (`rpc/src/fair_queue.rs`).

## Test

    cargo test --workspace --test calls an_overdue_turn

It failed before the fix.

## Cost

None.

## What is left

Nothing that we know of.

## Review

An independent review read the fix and ran the tests of fairness. It found no fault, and wrote no new attack.

A second review ran 300 random mixes of floods, costly work, and floods with rare costly turns, and counted the turns that ended while a light user waited, for each of its 100 turns. With one turn at a time, the worst was 5. With four, the worst was 7 or less in nine
mixes of ten, and 223 in the worst mix. That is within the queue's limit of 256, and wasn't traced. A likely cause is a principal that is refunded several high estimates at once.
