# L14: A start trusted bytes that were never synced

## How it showed

In the simulator, a process was killed between a write to a `.partial` file and its sync. The next process took a seal, or freed a segment, on the strength of those bytes, and a power cut then left the holder short.

## Cause

A start synced only the files that a seal had cut, and not those that a drain or an extension had written.

## Fix

A start syncs every `.partial` file before it reads anything, except for empty files that no seal has touched. A file gets a whole replica's name only after it has been synced.

## Test

    cargo test --workspace --test store unsynced

## Cost

A start makes one sync for each partly drained or sealed replica in the log, sixteen at a time. This was not measured.

## Review

An independent review read the change to the start of a store, and ran the tests of the store. It found nothing, and wrote no attack of its own on this fix.
