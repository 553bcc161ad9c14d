# H76: Zeros at the end of one disk's log held up a seal, though the other two were sound

## How it showed

The check's probe `lost_ends` had 20 records acknowledged, and killed every node. It then turned one disk's open segment to zeros, from the block of the last record to the end of the file, and left the other two disks alone.
A minute after the restart, `cat` gave all 20 records and exited 3, and `fsck` wasn't clean. Each lease that was open on that disk waited "for a frame that no disk can read", at the position after its last record.
That breaks promises 2 and 67 of [the frozen list](../../testing/promises/PROMISES.md). On 9aaa8ef the same case mended itself.

## Cause

Since [L33](L33-two-damages-in-the-last-group.md), a log ends only where filler follows it. This disk had lost its filler, so it wouldn't say where its replicas end. It gave the same error as a disk with a bad sector, and `follow_good_frames` waits for such a disk whatever the others say.

For a bad sector that is right. The sector may read again, so it doesn't count as a loss, and promise 2 then covers two old images beside it. But zeros are a loss already, and no wait can bring a record back from them.

## Fix

A replica now answers `Erased` if all that its log lacks is an end that is blank or cut off, with no bad sector, and if it has no later bytes of the lease. The seal takes that for the chunk's end only if the lease's other two disks both say that they never had the next frame (`seal::judge_erased`).
A copy of the lease is no such witness. An acknowledged frame was on all three disks, so a wrong end takes three losses. Beside a wiped, forgotten, silent or damaged disk the seal still waits with an alarm, so L33 stays fixed.

## Test

    cargo test --workspace --test hidden_losses zeroed_logs
    cargo test --workspace --test seal an_erased_log
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes lost_ends

The first test of `zeroed_logs` was marked as expected to fail, and now runs for each of the three replicas and four shapes of zeros. Three others check that the seal still waits where it must.

## Cost

The reply to `ExamineRest` has one more case. Two old images beside an erased log are sealed short with no alarm, as they were before L33's fix. That is [L55](L55-two-old-images-and-an-erased-log.md), which says why no rule avoids both bugs.

## What is left

The seal still waits beside two sound disks if the damaged one shows that it had a frame which they deny, as when the zeros spare the table of a group that was never acknowledged. That is the cost of [L1](L01-rot-taken-for-the-end.md), since the frames after that one may be the last copies.
It also waits if the log has anything but zeros or filler after its last sound group, which is [H32](H32-two-unreadable-blocks.md).
With a second disk wiped or erased it waits too, which is [H63](H63-an-erased-log-beside-a-lost-disk.md).

## Review

An independent review ran 192 simulated stories with at most two disks harmed. One log was zeroed or cut off, and a second disk was sound, an old image, wiped, erased, rotten or unreadable. The stories varied the chunk's end, the segments' size and further power cuts.
None lost a record. The 72 that waited for an operator are H63. Nor was a record lost when up to two disks were harmed after a seal with one holder, and before any copy (S13).
It added tests for a log that is cut off, and for a zeroed log whose bad sector reads again. It only read the code for a disk with several incomplete segments, and for a replica that an earlier seal has cut.
