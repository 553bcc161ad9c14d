# W10: A cursor repeated records after a second seal or damage

## How it showed

A cursor repeated records in four cases: after their first copies were damaged on every replica; after a second seal with more than 1,024 writers; for a truncated record that it had delivered after a later one
of its writer; and between two of Python's incremental scans, across a second seal.

## Cause

In each case the first copy was gone, the cursor had no note of having delivered it, and the look-back took finding nothing to mean that nothing had been there.

## Fix

- A look-back tells the filter which offsets were trimmed, damaged, given up on or lost. If records may have been delivered from there, a resend that can't be accounted for is `MayRepeat`, as in [W1](bug-W01-trimming-to-a-cursor.md).
  The cursor now also has the lowest offset that its readers can have delivered, which on a wide file is below its origin.
- A cursor that evicts provisional deliveries keeps the last evicted offset in each chunk. While a frame is still there, a look-back finds those records. If it has been truncated, that is a hole like any other.
- A cursor can have several runs of sequence numbers for one writer.
- Python's scan takes its next cursor from `Client::cursor_at_end`, which inherits the earlier cursor's origin, and waits until nothing that the scan covers can be truncated. Listing the provisional records in that
  cursor would have lost them if they were truncated before the scan read them.

## Test

`cargo test --workspace --test scripted repeats::`

## Cost

In the first two cases the reader now fails, and needs one run with repeats allowed. An incremental scan waits for a failover's seal to be finalized, and fails if that takes longer than the client's timeout. Speed was not measured.

## What is left

A reader can't see a hole that an operator has accepted and that the layout no longer shows, such as the end of a lease whose three servers were all forgotten. A record that was delivered from there, and is resent afterwards, is delivered again.
