# L69: A source that rotted again either spoiled the copy of a lease, or never completed it (partly open)

## How it showed

It was found in a review of [L51](bug-L51-a-lease-copy-was-listed-though-it-failed.md). The last replica of an unsealed lease had "abc", with rot in "b". A partition left its copy with only "a", and the source then rotted in "a" too.
The copy was never made again, so "c" was lost with the source.

## Cause

A verbatim copy replaced all that its target had. So the leader made none from a source that had rotted in the part already copied. Rot just after that check still spoiled the copy, and a copy that was merely shorter than its source had no check.

## Fix

The target keeps the good frames that its own replica begins with, and takes only the rest from the source (`chunkserver/src/repair/verbatim.rs`). The leader's check is gone.

## Test

    cargo test --workspace --test hidden_losses has_since_rotted

It failed before the fix.

## Cost

A target that has a replica already reads it twice.

## What is left

Only a copy's leading good frames are kept. One that follows a bad frame is still replaced by the bytes of a second, longer source, which matters if that source has rot in the same frame and all three of the lease's disks are then lost, which is beyond the two losses that are promised.
This test shows it, and is expected to fail:

    cargo test --workspace --test hidden_losses rotten_at_a_second_source

No fix has been tried. The target would have to find its own frames after a bad one, and keep each that verifies.

## Review

An independent review ran the tests of lease copies, and wrote the marked test. It also added one that passes, in which a second source mends and extends a copy.
It found no way for a copy to mix two versions, though it only read this. A frame's checksum covers its file, lease version, chunk and position, and a verbatim copy never replaces a sealed replica.
A disk that has frames of a lost history under the same name also remembers that history's log position, which stops the leader (S19).
