# H76: Zeros at the end of one disk's log hold up a seal, though the other two are sound (open)

## How it showed

The check's probe `lost_ends` had 20 records acknowledged, and killed every node. It then turned one disk's open segment to zeros, from the block of the last record to the end of the file, and left the other two disks alone.
A minute after the restart, `cat` gave all 20 records and exited 3, and `fsck` wasn't clean. Each lease that was open on that disk waited "for a frame that no disk can read", at the position after its last record.
That breaks promises 2 and 67 of [the frozen list](../testing/promises/PROMISES.md). On 9aaa8ef the same case mended itself.

## Cause

Since [L33](bug-L33-two-damages-in-the-last-group.md), a log ends only where filler follows it. This disk has lost its filler, so it won't say where its replicas end, and `follow_good_frames` waits while any disk's answer is unknown.
The two sound disks don't settle it, since both have restarted and might be old images. It is the wait of [H32](bug-H32-two-unreadable-blocks.md), which zeros didn't cause before.

## Fix

None was tried. A seal could end where two restarted replicas with their own disk ids agree. That would be wrong only if both were old images of the same length and the third disk were damaged too, which is three losses.
But it would then be wrong in silence, which promises 26 and 70 forbid.

## Test

    cargo test --workspace --test hidden_losses zeroed_logs

The first test is expected to fail. Its control spares the filler, and passes. On real processes, the command that the alarm names ended the wait, and all 20 records were then read.

## What is left

All of it.
