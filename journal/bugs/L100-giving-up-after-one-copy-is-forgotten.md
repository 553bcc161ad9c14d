# L100: A frame could be given up just after one of two silent copies was forgotten

## How it showed

It was found in a review of [L87](L87-giving-up-beside-a-copy-that-failed-to-answer.md). Both copies of a lease were down, and `repair give-up` was refused in the name of one. That server was forgotten, as the refusal advises for a destroyed disk,
and the command was given again at once. It was accepted, though the other copy had the acknowledged record whole.

## Cause

The leader noted only the first silent copy. Once that was destroyed, nothing stood in the way until the seal's next try noted another.

## Fix

The leader notes every silent copy, and refuses while any of them exists.

## Test

    cargo test --workspace --test known_faults one_of_two_silent_copies

It failed before the fix.

## Cost

None.

## Review

An independent review read the change, ran its test, and tried the same refusal on a lease's later chunks ([H107](H107-lost-frames-were-named-one-at-a-time.md)). It found nothing.
