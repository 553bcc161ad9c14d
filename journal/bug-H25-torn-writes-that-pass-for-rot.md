# H25: Two rare torn writes pass for rot, so that a seal may wait for an operator (open)

## How it showed

In two tests of the store, a replica says that it has lost a frame which it never confirmed. A seal that finds that frame on no other replica waits for `tallyfs repair give-up`, which then loses nothing that was acknowledged.
That consequence was read from the seal's code, and not run on a cluster.

- The power fails while a replica is being given the end of a sealed chunk. This matters only if the chunk has to be sealed again, because the replica that had that end is lost too.
- The power fails in a commit group, and the sector that the write missed can't be read at the next start, but can be later. This matters only if a whole frame of that replica follows it in the group.

## Cause

A seal takes any bad frame below a replica's length for rot. An extension is written in place, and nothing marks it as unfinished. A start that can't judge a group keeps the frames on both sides of the bad sector, and
a later reading that finds the group torn takes none of them away.

## Fix

There is none yet. An extension could first make a durable note of the replica's length, which a start would cut it back to. For the second case a replica would have to drop frames that a seal may already have counted.

## Test

    cargo test --workspace --test store -- a_torn_extension a_bad_sector_hid

Both are expected to fail.
