# W22: A frame that is hidden in a record was read once that record was given up on

## How it showed

In the simulator, a writer appended a record whose payload was a frame, stamped for the place where it would land. The record's own header then rotted on all three disks before its lease was sealed.
After `repair give-up`, readers got the hidden frame as a record.

## Cause

Where a header was lost, the next frame was found by its header's checksum, and that has no secret in it.

## Fix

The primary puts a tag in each header: a keyed hash of the frame's place, under a key that only coordinators and chunkservers have. After a lost header, the next frame is the first that has the right tag.
A writer can copy tags from the file, but each is good for one place, and no frame begins inside its own payload. Readers and copies follow lengths from a known boundary, so they ignore tags.
Sixteen of the tag's 64 bits have since gone to [a commit mark](L29-a-seal-from-one-old-image.md), so a forger has to guess 48. One record has room for under 2^14 guesses.

These other ways were weighed, and not built:

| Way | Why it lost |
|---|---|
| Take the length from what is left of the header | A bad sector takes the whole header |
| Take boundaries from the log's extents | They mark batches and not frames, and they are gone once the log is drained |
| Ask the other replicas | They have lost the same frame, or else nobody would give up on it |
| Refuse to resume where it is ambiguous | Any header within 256 KiB of a lost one is ambiguous, so this loses good records in the usual case |

## Test

    cargo test --workspace --test hidden_losses hidden_in_a_record

The host's header loses one bit, or a bit of every byte. The first case was seen to fail before the fix.

## Cost

The frame format changes: the tag takes the header's word that was reserved for [a record's position](../frame-header.md), so headers are no longer. The primary computes one BLAKE3 block for each record, whose effect on throughput wasn't measured.
A heartbeat's reply and `ExamineRest` carry the 32-byte key. It is derived from the catalog's writer key, which clusters without credentials now have too.

## What is left

In a cluster without credentials anybody can ask for the key, just as anybody there can append under any writer's id.

## Review

An independent review added a story in which every coordinator and the three servers restart before the search, and it passes. It read the rest. A leader commits the key before it serves, each lease arrives in the same reply as the key,
and neither `token rotate-key` nor a restore changes it. Secondaries and copies keep the primary's bytes, and a resent record gets a new tag. A tag that a reader sees is good only where a true frame already begins.
