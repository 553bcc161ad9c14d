# L50: The copy of an unsealed lease lacked a frame that a replica had verified

## How it showed

It was found by reading, in [a review of repair](../hunt-repair.md). A lease's three servers stopped. One came back with a rotten frame, was copied verbatim, and stopped again. Another came back with that frame intact and a later one rotten, and stopped too.
The catalog then listed the copy as having all that the second had verified. Once the three servers were forgotten, the first rotten frame was on no disk, and the seal waited for an operator to give up on its record. The loss was never silent.

## Cause

The target refused `MakeCopy` for the verified part, since its own replica was longer. It also ignored the second verbatim copy, which was no longer than the first. The leader took both for success.

The other order could lose a frame too. A verbatim copy replaced the verified frames that had just been copied, and its source may have rotted there since they were verified.

## Fix

`MakeCopy` has a new field, `is_prefix`. A target that has more than that prefix verifies its own, and if that doesn't match, fetches the prefix and keeps its own bytes after it (`Incoming::finish_as_prefix`).
The leader now copies the verified part after the verbatim one, so verified frames always win.

## Test

    cargo test --workspace --test hidden_losses a_verbatim_copy_of_an_unsealed_lease_is_mended

It fails if `is_prefix` is never set. The second cause has no test of its own.

## Cost

The field changes the wire format. A target reads the verified part of the last chunk once more.

## What is left

Nothing. Since [L69](L69-a-copy-and-a-source-that-rots.md), the frames past the last verified one are merged too.

## Review

An independent review found that a failed copy could still be listed ([L51](L51-a-lease-copy-was-listed-though-it-failed.md)). It also sent late and doubled requests for a prefix to sealed replicas in 24 stories, with rot and power cuts. None cut a replica short or spoiled it.
