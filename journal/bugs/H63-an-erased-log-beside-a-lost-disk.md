# H63: An erased log beside a second lost disk holds up a seal (open)

## How it showed

An independent review of [H76](H76-zeros-at-the-end-of-one-log.md) stopped a lease's three servers together in the simulator. The end of one disk's log was zeros or cut off, a second disk was wiped or damaged in the same way, and the third was sound.
A reader got every record and then an error, and an alarm named `repair give-up`. That is two losses, so promise 67 of [the frozen list](../../testing/promises/PROMISES.md) demands a repair with no operator. No record is lost.

A [log device](../a-log-on-another-device.md) that is lost counts as an erased log, so two of those reach it too. The story `two_lost_log_devices_need_no_operator` is marked for that.

The black box seems to reach it too. In one of thirteen runs on starved cores, `kill_all_and_damage` left one holder's log cut off and another's disk empty, and two seals waited at the end of the sound replica.

## Cause

An erased log counts as the chunk's end only if both other disks deny the next frame. Here only one can.

## Fix

No rule for the seal keeps every promise. Take two histories of a lease whose three servers stop together, and whose second disk then shows up empty.

- In *the short history*, only "ab" is ever sent. The first disk is sound, and the filler after the third disk's last group turns to zeros.
- In *the long history*, "cd" is acknowledged too, after the primary's last heartbeat. The first disk returns on an image from before "c", and the third disk's log is zeros from "c" on.

Every disk can hold the same bytes in both, and the coordinators know the same. In the short history, promise 67 demands a seal after "ab" with no operator. In the long one, promises 26 and 70 forbid that seal.
The same holds if the second disk's log is erased like the third's. A commit mark that is saved with the frames doesn't help, since it is lost with them.

The other choice was built, by having `seal::judge_erased` take one denial for enough. The marked test's story then passed, and two tests failed:

| Test | With one denial |
|---|---|
| `one_old_image_does_not_end_a_chunk_beside_a_zeroed_log`, which is the long history | The file ended after "ab", with no error and no alarm |
| `a_seal_that_waits_beside_a_zeroed_log_keeps_the_records…`, in which the second disk is sound and only mounted late | 24 acknowledged records stayed missing after that disk returned. With the wait, all are read, and no operator is needed |

So that rule loses records which still exist, with only two disks damaged, and it was undone. The wait costs one command, and loses nothing.
[L55](L55-two-old-images-and-an-erased-log.md) makes the opposite choice because there one damaged disk is enough for the wait, and no disk is left that the wait could bring a record back from.

## Test

    cargo test --workspace --test hidden_losses zeroed_log_beside_a_wiped_disk

One test is expected to fail, and is the short history. The other runs the command that the alarm names, and then reads every record.

## Cost

None, since no fix was kept.

## What is left

[H1451](H1451-one-damaged-disk-held-up-a-seal.md) has since chosen the short history for two erased logs. It did so beside a destroyed disk too, until [L1530](L1530-a-late-disk-counted-as-lasting-damage.md), so two tests stay marked for that.
