# W10: A cursor repeated records after a second seal or damage

## How it showed

A cursor repeated records in four cases: after their first copies were damaged on every replica; after a second seal with more than 1,024 writers; for a truncated record that it had delivered after a later one
of its writer; and between two of Python's incremental scans, across a second seal.

## Cause

In each case the first copy was gone, the cursor had no note of having delivered it, and the look-back took finding nothing to mean that nothing had been there.

## Fix

- A look-back tells the filter which offsets were trimmed, damaged, given up on or lost. If records may have been delivered from there, a resend that can't be accounted for is `MayRepeat`, as in [W901](W901-trimming-to-a-cursor.md).
  The cursor now also has the lowest offset that its readers can have delivered, which on a wide file is below its origin.
- A cursor that evicts provisional deliveries keeps the last evicted offset in each chunk. While a frame is still there, a look-back finds those records. If it has been truncated, that is a hole like any other.
- A cursor can have several runs of sequence numbers for one writer.
- Python's scan takes its next cursor from `Client::cursor_at_end`, which inherits the earlier cursor's origin, and waits until nothing that the scan covers can be truncated. Listing the provisional records in that
  cursor would have lost them if they were truncated before the scan read them.

## Test

`cargo test --workspace --test scripted repeats::`

## Cost

In the first two cases the reader now fails, and needs one run with repeats allowed. An incremental scan waits for a failover's seal to be finalized, and fails if that takes longer than the client's timeout. Speed was not measured.

## Review

An independent review found two faults, and mended both.

- A frame that had been given up on made a split fail with `MayRepeat`, in every later batch job, and a split can't allow repeats. A void is made only in a chunk that isn't finalized, so no earlier split can have delivered its record, and splits now pass over it.
  Its test failed before that change. [W24](W24-order-after-giving-up.md) has since replaced that test with `a_job_of_splits_does_not_reorder_in_silence…`.
- A gateway's `format=json` tail without cursors read a provisional chunk after 10 s, and could then repeat records when it was resumed from an offset. It now waits until the seal is finalized, unless it allows repeats.
  That costs availability: in a cluster of three servers, such a tail stops before the sealed chunk until all three are up. A unit test checks the setting, and the repeat itself was only read. The black box passed 60 s of `lose_witness` faults, with seed 881.

A read from a bare offset still delivers a resent record whose first copy has been trimmed or lost, whether or not its caller had that copy. No fix exists, since the request is the same either way, and dropping the record would be [W904](W904-the-only-copy.md).
