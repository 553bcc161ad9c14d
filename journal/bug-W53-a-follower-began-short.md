# W53: A follower of the last records can begin short, in silence (open)

## How it showed

[W52](bug-W52-the-last-records-counted-a-late-resend.md) admitted it, and an independent review scripted it. A provisional chunk has records 0 to 4, and `tail -f -n 3` counts 2, 3 and 4. A second seal then cuts 3 and 4.
The follower gives record 2 and waits, though the last three are now 0, 1 and 2. That breaks promise 32 of [the frozen list](../testing/promises/PROMISES.md). The records that are cut were never acknowledged, and the follower misses none after its start.

## Cause

The count and the read are two passes. A bounded read compares them at its end, and says to read again. A follower has no end, so it compares nothing.

## Fix

None was built. A follower that has given record 2 can't go back for 0 and 1, and an error would end a `tail -f` at a failover, as [H64](bug-H64-a-follower-stopped-at-a-slow-seal.md) did.
The fix to try is to keep the counted records that are provisional, and to give them from memory. That needs a bound on the memory, and a cursor that knows of them.

## Test

    cargo test --workspace --test scripted does_not_begin_short    # expected to fail

## What is left

All of it.
