# H63: An erased log beside a second lost disk holds up a seal (open)

## How it showed

An independent review of [H76](bug-H76-zeros-at-the-end-of-one-log.md) stopped a lease's three servers together in the simulator. The end of one disk's log was zeros or cut off, a second disk was wiped or damaged in the same way, and the third was sound.
A reader got every record and then an error, and an alarm named `repair give-up`. That is two losses, so promise 67 of [the frozen list](../testing/promises/PROMISES.md) demands a repair with no operator. No record is lost.

## Cause

An erased log counts as the chunk's end only if both other disks deny the next frame. Here only one can.

## Fix

None was built. One denial could settle the seal, as it does beside two wiped disks. But that disk may be an old image, and the chunk would then be sealed short in silence, which is [L29](bug-L29-a-seal-from-one-old-image.md).
The test `one_old_image_does_not_end_a_chunk_beside_a_zeroed_log` forbids that. A wait that takes two losses is the lesser fault.

## Test

    cargo test --workspace --test hidden_losses zeroed_log_beside_a_wiped_disk

One test is expected to fail. The other runs the command that the alarm names, and then reads every record.

## What is left

All of it.
