# W11: A bad sector gave zeros and not an error

## How it showed

A read of a frame that a bad sector in the log hid returned zeros, if the replica was sealed or the read began inside the hidden stretch. A reader took the zeros for damage, counted that copy as gone, and delivered a repeat.

## Cause

A hidden frame is a hole in its replica's file. A read looked for one only at the replica's end, and at the first byte of its first gap.

## Fix

While a replica may have hidden frames, a read checks every part that comes from the replica's file. If a part begins or ends with a zero, or has a header's length of zeros, the log is read again, and the read fails unless that works.

## Test

    cargo test --workspace --test store -- hidden_stretch a_read_of_a_sealed_frame
    cargo test --workspace --test rotten_logs no_second_copy

## Cost

While a disk's log has an unreadable part, a read of true zeros from an affected replica fails too, and the reader goes to another replica.

## Review

An independent review ran the tests of this fix in the store, which pass. It made no attack of its own.

A second review, by reading only, found one hole that a read doesn't notice. If a power cut tears a drain just after bytes that were drained earlier, it can leave fewer zeros than a header has, and the log's tables for that frame may then become unreadable.
The frame fails its checksum in the reader, which turns to another replica. A look-back that finds no sound copy counts the chunk as gone, as it does for rot.
