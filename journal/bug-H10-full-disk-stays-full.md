# H10: A full disk stayed full after its data was purged (partly open)

## How it showed

Another program filled three disks, and wrote on for five seconds. Three of four files were then purged, and appends were still refused a minute later.

## Cause

Removed bytes come back only when their segment is drained, which takes room. The reserve that was meant for this was deleted as soon as the disk was full, and the other program took its place.

## Fix

The reserve has two parts. A full disk gives up the small one at once, for renames. It keeps the drain's part, and takes it back whenever there is room, until a drain would free a segment's worth of removed replicas.
If an eighth of the log is padding, that is worth the reserve too, but only after 30 s with no append.
Saving the identity file takes only as much of the reserve as it needs.

We rejected punching holes over removed extents. Short extents fill no whole block, and a hole in a segment's last group would look like a torn write.

## Test

    cargo test --workspace --test store full_disk
    testing/interop/full_disks.sh target/debug/tallyfs

## Cost

The reserve is 256 KiB larger while the log holds data.

## What is left

A program that is still writing when the reserve is given up can take that room before the drain does. The log then stays as it is until something else on the file system is removed.
`deleting_half_of_the_replicas_frees_their_space_though_another_program_is_still_writing` shows it, and is expected to fail.

## Review

An independent review read the fix, and ran the tests of a full disk with their earlier records of 2,440 bytes, which now leave much more padding. The space came back, and that case is now a test of its own. The review did not try to fix what is left.
