# L69: A source that rotted again either spoiled the copy of a lease, or never completed it

## How it showed

It was found in a review of [L51](L51-a-lease-copy-was-listed-though-it-failed.md). The last replica of an unsealed lease had "abc", with rot in "b". A partition left its copy with only "a", and the source then rotted in "a" too.
The copy was never made again, so "c" was lost with the source.

## Cause

A verbatim copy replaced all that its target had. So the leader made none from a source that had rotted in the part already copied. Rot just after that check still spoiled the copy, and a copy that was merely shorter than its source had no check.

The first fix kept only the good frames that the target's replica began with. A review showed that a good frame after a bad one was still replaced by a second source's rot. So was any frame that the target failed to read just then.
And a copy never gained a frame after its first bad one unless the source was longer, and also verified further.

## Fix

The target walks its own replica and the source's together (`chunkserver/src/repair/frame_merge.rs`). It keeps each frame of its own that verifies, and otherwise takes the source's if that does. Where neither does, its own bytes stay.
It looks for a frame only where the last one ended, or, if both have lost a header, at the next header that has the primary's tag. So a frame that a writer has put in a payload is never chosen.

The result is installed if it is longer or has gained a frame. If the target can't read a frame that the source can't give either, the copy fails and changes nothing, since that read may succeed later.

While a lease's seal waits for an absent disk, the leader repeats this for each copy, from each of the lease's disks that is up, unless both end where the verified frames do. It does so when one comes up, and then at intervals that grow from 10 s to an hour.

## Test

    cargo test --workspace --test hidden_losses lease_copies::a_copy_
    cargo test --workspace --lib frame_merge

`…has_since_rotted_at_its_source` failed before the first fix. `…rotten_at_a_second_source`, `…cannot_read_for_a_while` and the three stories named `a_copy_takes_…` failed before the second.
The unit tests try every mix of sound frames, rotten headers and rotten payloads in two replicas of up to three frames, each with a forged frame in its payload.

## Cost

A copy that has a bad frame is read and fetched again, from the chunk of that frame on, at each of those intervals. That counts against repair's budget.
A target that can never read a frame which its source also lacks gains nothing more from that source in that chunk or the later ones, and a copy that was to be extended is listed as cut short.

## What is left

Nothing that is known.

## Review

An independent review of the first fix ran the tests of lease copies, and wrote the test of a second source.
It found no way for a copy to mix two versions, though it only read this. A frame's checksum covers its file, lease version, chunk and position, and a verbatim copy never replaces a sealed replica.
A disk that has frames of a lost history under the same name also remembers that history's log position, which stops the leader (S19).

A review of the second fix compared the merge with a model, on 3,000 pairs of replicas with random cuts, flipped bits and zeros, forged frames and commit marks in their tags. It lost no frame and chose no forged one.
The review found and fixed [L108](L108-a-copy-that-was-not-mended.md), [H125](H125-a-copy-undid-a-give-up.md) and [W100](W100-a-copy-hid-its-damage.md). It only read the race with a seal: a copy holds the chunk's lock, which taking a seal's version needs, and never replaces a newer version.
