# H370: An interrupted call of a pool's `next` kept its claim

## How it showed

An independent test of Ctrl-C in Python found that no other worker got the batch for as long as the interrupted consumer existed.

## Cause

The task that renewed a claim belonged to the consumer, from the moment of the claim.

## Fix

The renewals belong to the running call, and then to the batch. A later call first asks whether the claim still holds, and otherwise drops what it had read.

## Test

`wherever_a_workers_call_is_cancelled_its_batch_goes_to_another_and_not_to_both` failed without the fix.

## Cost

One more call when a cancelled batch is resumed after 5 s or more.
