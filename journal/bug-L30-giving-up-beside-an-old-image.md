# L30: Giving up on a frame beside an old image can drop the records after it (open)

## How it showed

In the simulator, one of a lease's disks was wiped, one went back to an old image, and the third had rot in a frame that no heartbeat had reported yet. `repair give-up` on that frame also dropped the 23 acknowledged records after it.

## Cause

The disks look just as they would if the frame had reached only one of them. Its writer then sends it again, and keeping the frames after it would put that writer's records out of order, after only two losses.
So the seal believes the disk that ends, unless the frame is below the commit mark or two disks had it.

## Test

    cargo test -p tallyfs-sim --test hidden_losses that_one_disk_has    # expected to fail

## What is left

It takes three losses and an operator's consent, and the command warns of it.
