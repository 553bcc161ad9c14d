# X4: A forged cursor aborted the gateway

## How it showed

A token that could only read sent a cursor with an offset near 2^64 and a good checksum. Once the file's version had leapt, and its lease gave way between two look-ups, the gateway panicked.

## Cause

The search for the chunk before an offset added 1 to a count of 2^32 - 1 chunks, in two places.

## Fix

Both sums saturate. The rest of the read path was searched for arithmetic on a cursor's, a split's or a frame's numbers. One more sum, in the test for membership of a set of offsets, is gone, though nothing was found that could overflow it.

## Test

`cargo test --workspace --test scripted forged_cursor` has the first case, and a test that makes each number of a wide cursor extreme in turn, signs it, and reads from it, reads up to it and trims to it.
The `reader` fuzzer now edits real cursors under a good checksum too. `python -m pytest testing/interop -k forged_cursor` goes through a gateway.

## Cost

None.

## Review

An independent review read the sums on a cursor's numbers in the read path, and those on the new resend window in the coordinator, and found none that can overflow. It ran the scripted tests and the gateway's test, which pass. It didn't run the fuzzer.
