# L51: The copy of an unsealed lease was listed though it had failed

## How it showed

It was found in a review of [L50](L50-a-lease-copy-lacked-a-verified-frame.md). A lease's last replica had a rotten frame, and for two minutes no other chunkserver could reach it.
The catalog listed a copy that held nothing, so no other was made. When the survivor was lost, so were its good records. With a shorter partition the copy had the records before the rotten frame, and never got those after it.

## Cause

If the source had a bad frame, the leader ignored every failure to copy the verified part of that chunk. It was meant to excuse only a source that had rotted since. A copy that was listed as cut short also counted as complete, whatever had cut it short.

## Fix

Only the source's answer that it lacks the frame is excused. A copy that was cut short is made again after 10 s, and then at doubling intervals of up to an hour.

## Test

    cargo test --workspace --test hidden_losses made_again

The test with the long partition failed before the fix. The one with the short partition fails if no copy is made again.

## Cost

While a lease waits for its seal, a source that can never give the rest is read again at those intervals.

## What is left

Nothing that we know of.

## Review

The first fix had the source verify the listed part before a copy was made again. An independent review found that this check lost records, besides leaving a moment in which rot could spoil the copy. [L69](L69-a-copy-and-a-source-that-rots.md) replaces it.
