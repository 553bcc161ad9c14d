# L64: A frame could be given up while a copy that had it was down

## How it showed

A lease had been copied while it was unsealed, and a frame then rotted on all three of its own disks. The copy's server was down. `repair give-up` succeeded, and dropped an acknowledged record that the copy had whole.

## Cause

The fix of [L63](L63-a-frame-that-a-copy-had.md) asks only the copies that are up, and nothing told the operator of the others.

## Fix

The walk over a chunk's frames notes a copy that it couldn't ask. `repair give-up` is then refused, and names the server to start or to forget.

## Test

    cargo test --workspace --test known_faults is_silent

It failed before the fix.

## Cost

An operator who wants to give the frame up has to start or forget that server first, and to wait for the seal's next try.

## The alarm

At first only the refusal named the server, and the alarm suggested nothing but `repair give-up`. It now says to start or forget that server first, which the same tests demand.

## Review

An independent review read the change, and ran its test with rot that the page cache doesn't hide. It found no fault.

A second independent review silenced the copy in three other ways, and found [L87](L87-giving-up-beside-a-copy-that-failed-to-answer.md).
