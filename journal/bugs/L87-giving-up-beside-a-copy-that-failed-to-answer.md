# L87: A frame could be given up while a copy that had it was up, but failed to answer

## How it showed

An independent review of [L64](L64-giving-up-beside-a-silent-copy.md) left the copy's server running and sending heartbeats. It put a firewall in the way of the leader's calls, or had the server run out of descriptors.
`repair give-up` was accepted for an acknowledged record that the copy had whole.

## Cause

A copy counted as silent only if its disk was listed as down. An error from one that was up counted as an answer that it lacked the frame.

## Fix

A copy counts as silent unless it has answered the very request that the alarm comes from.

## Test

    cargo test --workspace --test known_faults no_frame_is_given_up

The cases of the firewall and the descriptors failed before the fix.

## Cost

If the copy has a bad sector at that very frame, the operator has to stop its server and forget that disk before giving the frame up.

## Review

An independent review followed the refusal's advice, and found [L100](L100-giving-up-after-one-copy-is-forgotten.md).
