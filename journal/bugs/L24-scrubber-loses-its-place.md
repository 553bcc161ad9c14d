# L24: A restart lost the scrubber's place

## How it showed

With the interval scaled down in the simulator, a server restarted half-way through it, and a rotten replica was still unread at its end.

## Cause

The place was only in the server's memory, and each new process began at a random replica.

## Fix

Each disk saves the last replica that was scrubbed in its file `scrubbed`, at most every 5 s, and a new process goes on from there. A disk whose file is missing or unreadable begins at random, as before.

## Test

    cargo test --workspace --test known_faults scrubbed_within

## Cost

A disk's directory has one more file. Saving it takes two syncs, at most every 5 s, and none on a disk that one request scrubs whole. The effect on appends was not measured.

## Review

An independent review read the fix and ran its test again, and found no fault. A save that fails, or a place that can't be read, costs only some scrubbing. It made no attack of its own.

A restart could still make a pass late, which was [H42](H42-the-scrubber-missed-its-interval.md).
