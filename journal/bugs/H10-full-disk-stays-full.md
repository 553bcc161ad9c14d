# H10: A full disk stayed full after its data was purged

## How it showed

Another program filled three disks, and wrote on for five seconds. Three of four files were then purged, and appends were still refused a minute later.

## Cause

Removed bytes come back only when their segment is drained, which takes room. The reserve that was meant for this was deleted as soon as the disk was full, and the other program took its place.

## Fix

The reserve has two parts. A full disk gives up the small one at once, for renames. It keeps the drain's part, and takes it back whenever there is room, until a drain would free a segment's worth of removed replicas.
If an eighth of the log is padding, that is worth the reserve too, but only after 30 s with no append.
Saving the identity file takes only as much of the reserve as it needs.

A program that was still writing could take the reserve in the moment between its release and the drain. So a full disk with no room to drain now first [compacts its log](../../crates/store/README.md#the-log), which takes no new block.
It writes a segment's live frames over the reserve, renames that into the segment's place, and makes the segment's old file the next reserve. We rejected waiting until the other program seems to have stopped, since it may start again at any moment.

We also rejected punching holes over removed extents. Short extents fill no whole block, and a hole in a segment's last group would look like a torn write.

## Test

    cargo test --workspace --test store full_disk
    testing/interop/full_disks.sh target/debug/tallyfs

That script was also run once by hand, on tmpfs, with the other program writing all through the purge. The log shrank to the 14 MiB that were live, and they all read back.

## Cost

The reserve is 256 KiB larger while the log holds data. Frames that are compacted are written once more. A save of the identity file waits for the segment that is being compacted.

## What is left

The reserve is still given up on a file system that copies on write, which is [H33](H33-a-log-that-cannot-be-compacted.md).

## Review

An independent review read the fix, and ran the tests of a full disk with their earlier records of 2,440 bytes, which now leave much more padding. The space came back, and that case is now a test of its own. That was before compacting was added.

A second independent review ran compacting in `log_crashes.rs`, with power cuts, crashes, failed calls and readers at random times. Some of its starts find a segment beside its copy. It lost nothing, and gave what is left a marked test.
