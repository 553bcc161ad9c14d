# L1: One rotten frame made a seal drop every later record

## How it showed

With real processes, 37 records were acknowledged over four chunks, every node was killed, and one bit of one frame was flipped in each replica. Afterwards `cat` gave 3 records,
and `cat`, `status` and `fsck` all exited 0. The lost records' offsets were then given out again. One flipped bit on one disk did the same if the other two servers started with their disks unmounted.

## Cause

A restarted replica gave the same answer for a rotten frame as for its own end. So a seal with no live replica ended the lease there, and so did a second seal (S13).
`repair give-up` relied on that, since it only turned unreadable sectors into zeros.

## Fix

- A replica that has synced bytes where its good frames stop says that it has *lost* a frame. The seal takes the frame from another disk, or waits, with an alarm that names one `repair give-up` command.
  It goes on by itself if a disk that was thought replaced comes back. A torn write is not a lost frame, so a power cut needs no operator.
- Giving up writes a mark in place of the frame, in a durable copy of the replica, and the request names the frame's offset, so a resend gives up on no other.
  If every disk had the frame, voids then fill its place, and the later frames and chunks are sealed as usual. If some disk ends before it, the lease ends there.
- A second seal follows the same rule, and asks for no operator while one of its disks is silent.
- A seal with no live replica no longer gives back the rest of the lease's range. So no offset is given out twice, even where nothing on the disks shows a loss.

## Test

    cargo test -p tallyfs-sim --test hidden_losses
    cargo test -p tallyfs-coordinator --test seal only_an_operator
    cargo test -p tallyfs --test e2e one_rotten_frame
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes mid_lease_rot

## Cost

Rot in a frame that was never acknowledged, and that no other disk has, now keeps a lease with no live replica unsealed until an operator comes. Appends go on meanwhile.
Each seal with no live replica uses up the lease's range of chunk indices, as a skipped lease already did. There is a new kind of frame, one new request, and changes to three messages and to the log entry of a seal.
Speed wasn't measured, since appends run no new code.

## What is left

- An empty directory can't be told from a new disk. If two disks are unmounted and the third is an old image, the lease is sealed short with no alarm, as it is after three old images.
  That is three losses, and no disk that is present holds any sign of the later records. Their offsets aren't reused, and the disks that return keep them in quarantine for a week.
- Readers take a resent copy of the record that was given up on for a duplicate. `cat --at` still reads it, and the command's warning says so.
- Giving up is still refused for a frame below a reported commit mark. That lease stays unsealed, with an alarm.
- A replica that lacks a sealed chunk's last frames is given them in place. If a power cut tears that write and all the chunk's holders are then lost, the second seal waits for an operator.
- Where a frame's header is lost, the next frame is found by its header's checksum, which has no secret in it. So a record that was made to hold a frame, and whose own header rots on every disk, could pass that frame off once an operator gives up on it.
