# L30: Giving up on a frame beside an old image dropped the records after it

## How it showed

In the simulator, one of a lease's disks was wiped, one went back to an old image, and the third had rot in a frame that no heartbeat had reported yet. `repair give-up` on that frame also dropped the 23 acknowledged records after it.

## Cause

The disks look just as they would if the frame had reached only one of them. Its writer then sends it again, and keeping the frames after it would put that writer's records out of order, after only two losses.
So the seal believed the disk that ended, unless the frame was below the commit mark or two disks had it.

A twin was silent in another way. If the damage ran to the end of a replica, a bare pad took its place, so readers couldn't tell that records had been there.

## Fix

`find_hole` no longer weighs the disks against each other. A frame that is given up on always becomes a void, and every good frame after it is kept. Damage that runs to a replica's end becomes a void and then a pad.
Readers know by the void that a resent record may come late ([W24](W24-order-after-giving-up.md)).

## Test

    cargo test --workspace --test hidden_losses old_image
    cargo test --workspace --test hidden_losses leaves_a_void

The tests with one old image and one good disk, with two old images, and with a lost pad each failed before the fix.

## Cost

Suppose that the lost frame reached only one disk, that later frames of its writer did too, and that the writer has sent them all again. The lease used to end at the lost frame, and the file was in order.
Now the later frames are kept, so readers meet the lost record's resent copy after them. That takes one rotten frame that was in flight when all three servers stopped, and an operator's command.
The disks can't tell this case from the one in which those frames were acknowledged, and losing records is worse. `FillHole` has a new field.

## What is left

Nothing.

## Review

An independent review ran the stories and random seeds again, and found no fault. One everyday fault does not bring the cost above: a torn write is cut or rebuilt, and a live replica seals the lease without an operator.
It narrowed what the simulator excuses near a void ([the list of replaced tests](../replaced-tests.md)).
