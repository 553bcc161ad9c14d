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
  Voids then fill the frame's place, and the later frames and chunks are sealed as usual.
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

- [L29](L29-a-seal-from-one-old-image.md) is open.

## Review

An independent review ran new stories in `sim/tests/hidden_losses/`. The first two of these failed before their fixes:

- With rot in one frame on two disks and an old image as the third, giving up on that frame dropped the 23 records after it, which two disks had. One disk's end no longer outweighs two that had the frame.
- A disk came back with the real frame just after a seal that had a void in its place and no whole replica. The file was still unreadable two minutes later, since a second seal refused a chunk with more records than the first.
  That seal is now allowed. If the disk that came back had rot too, every copy mixed the frame with the void and failed, so each new try now takes its sources in another order.
- A lease with a lost frame below its commit mark could never be sealed. `repair give-up --acknowledged` now takes the seal past it. The story sends the request, and no test types the flag.
- A disk that `/etc/fstab` lists, and that isn't mounted, is no longer formatted as a new one (`cargo test -p tallyfs --test e2e not_mounted`).

A resent copy of a voided record is now read, as `a_cursor_repeats_nothing_in_silence_after_an_operator…` in the client's scripted tests shows.

Two doubts come from reading alone. With several voids in one chunk, no order of the sources may add up to the seal, which proved true ([H31](H31-several-voids-in-one-chunk.md)).
And splits pass over a void, so a batch job that read an acknowledged record before it was given up on could get its resent copy in another split ([W26](W26-splits-that-span-a-loss.md)).

A second independent review read those fixes (473ded3, 5e0641b), and found no way for them to lose a record or to panic. It found one cost, by reading alone. If two disks have rot in the same unacknowledged frame and the third never got it,
giving up now keeps the later frames, so the writer's resent copy is read after its later records. The scripted test above expects that order, and the operations guide describes it, but the command's warning and promise 12 don't.
