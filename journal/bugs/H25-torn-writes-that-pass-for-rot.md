# H25: Two rare torn writes passed for rot, so that a seal could wait for an operator

## How it showed

In two tests of the store, a replica says that it has lost a frame which it never confirmed. A seal that finds that frame on no other replica waits for `tallyfs repair give-up`, which then loses nothing that was acknowledged.
That consequence was read from the seal's code, and not run on a cluster.

- The power fails while a replica is being given the end of a sealed chunk. This matters only if the chunk has to be sealed again, because the replica that had that end is lost too.
- The power fails in a commit group, and the sector that the write missed can't be read at the next start, but can be later. This matters only if a whole frame of that replica follows it in the group.

## Cause

A seal takes any bad frame below a replica's length for rot. An extension was written in place, and nothing marked it as unfinished. A start that can't judge a group keeps the frames on both sides of the bad sector, and
a later reading that found the group torn took none of them away.

## Fix

- An extension now goes through the log, like any append. So a start judges it as it does any commit group, and a failed one leaves nothing in the replica's file. A durable note of the replica's length would have been a second mechanism, with two more syncs.
- A reading that finds a group torn after all cuts each waiting replica at the tear, as a start would have. A seal may already have counted the frames that go. That is safe, since this disk never confirmed them, so they were never acknowledged,
  and a restart would have dropped them too. A replica that has taken a seal is never cut.

## Test

    cargo test --workspace --test store -- a_torn_extension a_bad_sector_hid

## Cost

An extension, which is at most 1 MiB, is written twice, since it is later drained. It queues with appends and not with repair. No format changed.

## What is left

Nothing is known.

## Review

An independent review ran extensions beside appends, drains and power cuts in `log_crashes.rs`. An extension of no frames put an empty extent in a table, which a start then couldn't read, so that the other frames of that group were hidden.
No caller asks for one, and the store now refuses it. That a replica with bytes in memory is never extended, which keeps extensions apart from the drain from memory, was only read.
