# L55: Two old images and an erased log are sealed short

## How it showed

In the simulator, a lease's three servers stopped together, before any coordinator had heard of its last two records. Two came back on images from before those records, and the third disk's log was zeros from the first of them on.
The lease was sealed where the images ended, with no alarm. Before [L33](L33-two-damages-in-the-last-group.md) was fixed, zeros passed for the log's end beside any disks. The fix of [H76](H76-zeros-at-the-end-of-one-log.md) knowingly brought back this one case of that.

## Cause

Take two histories. In the first, the two records are never sent, the power fails, and the filler after the third disk's last group turns to zeros. In the second, they are acknowledged, and the three losses above follow.
Every disk can hold the same bytes in both, and the coordinators hear of a commit only later. The first history has one damaged disk, so promises 2 and 67 of [the frozen list](../../testing/promises/PROMISES.md) demand a seal with no operator, and promise 76 no alarm after it.
In the second, promises 26 and 70 demand an alarm. No rule for the seal keeps both.

That argument assumes that an old image looks like a disk after a power cut, which is true only of an image from the last moment. An image from an hour before the lease sealed it short too.

## Fix

The catalog now [knows an old image by its stamp](../knowing-an-old-image.md). Two known images don't vouch for an erased log, and three don't end a lease, so both cases wait with an alarm. The rest of this section is what came before that.

A seal that always waits was built with L33's fix, and was H76. That was the worse bug. It took one damaged disk, and stopped the readers of every lease that was open on it. This one takes three losses, and the wait saved no record, since no disk has it any more.
Three images from the last moment lose the same records as silently, under any rule.

The seal still waits unless both witnesses are the lease's own disks, the third has no bad sector in that segment, and nothing at all is left after the last group that has a sound table.

A writer that was appending when the servers stopped does tell the two histories apart. It [passes on the primary's commit mark](L29-a-seal-from-one-old-image.md#fix), and the seal then waits with an alarm.

## Test

    cargo test --workspace --test hidden_losses surviving_writers
    cargo test --workspace --test stories three_losses_raise_an_alarm

The second shows both sides of the limit: images that are 3 s old raise the alarm, and images from the last moment don't.

## Cost

[The stamps](../knowing-an-old-image.md#cost), and [the cost of the writer's commit mark](L29-a-seal-from-one-old-image.md#cost).

## What is left

The core that the argument above proves impossible, which the promise now states as its limit. After three losses there is an alarm, unless the images are about as new as the lease. Then records that no commit report covered can vanish unnoticed.
As after any seal with no live replica, no offset is given out twice.

## Review

An independent review agrees with the trade, and found no such loss with only two disks harmed. It found two more ways to the same loss, each with three.
The log may be cut off within a group whose table still lists the frame. And the three losses may follow a seal that has only one holder, so that the second seal (S13) ends short.
In both, something shows that the frame was once written, but not that it was acknowledged. One damaged disk with an unacknowledged frame looks the same, so the argument above covers them.

A second independent review found no fix. A commit mark on the disks is lost with the frames that carry it, and promise 22 forbids waiting for a coordinator to hear of a commit before it is acknowledged.
A real disk that returns can now prove the loss and raise an alarm.
