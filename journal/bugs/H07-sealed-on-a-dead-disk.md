# H7: One dead disk in a burst left a file unreadable

## How it showed

In the simulator, with the shipped settings, the primary's disk died in a burst. All 121 appends were acknowledged, and six minutes later a reader got none of them.
The alarm said to bring servers back, although all were up.

## Cause

A dead disk has no sync to finish, so it answered the fence first, and that began the 100 ms wait for the others. Busy secondaries missed it.
The seal took the dead disk's length, which was the longest, and so named it as the only holder. A failed disk may work again, so the chunk was never sealed a second time.

## Fix

Only the reply of a replica that isn't the suspect begins the wait. If a chunk's only holder fails all the same, an alarm names the `server forget --disk` command that has the chunk sealed again.
That command had no effect while the forgotten disk went on listing the replica as damaged, since the leader kept trying to copy from it. Only surviving holders now count there.
It also had none if the disk was its server's last, since the server registered it again at once. A server whose disks have all failed now waits until one works.

## Test

    cargo test -p tallyfs-sim --test dead_disks
    cargo test -p tallyfs-coordinator --test catalog the_suspects_reply

## Cost

A failover now lasts until one healthy replica has finished its syncs, or until both of their fences have failed, which takes up to 10 s. That time wasn't measured. No format or message changed.

## What is left

If the only replica that answers a fence dies before its chunk is copied, an operator must forget it. Sealing again without that would lose records if the disk recovered and the other two were old images.

## Review

An independent review ran `dead_disks.rs`, and read the wait for replies and the registration. A server whose disks have all failed goes on sending heartbeats for as long as the leader knows it.
It stops only once it has been forgotten, or a restored catalog lacks it, and registers again as soon as a disk works or opens. The review found nothing, and tried no new story.
