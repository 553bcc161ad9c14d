# L29: Two empty disks and one old image are sealed short (open)

## How it showed

In the simulator, a lease's three servers stopped together. One came back on an old image, and two with empty directories. The lease was sealed where the image ended, with no alarm,
and the 24 records that had been acknowledged since the last heartbeat stayed missing when the two real disks returned.

## Cause

The seal sees exactly what it would see after two disks were replaced and the third lost its power. Promises 1 and 30 demand that it then goes ahead with no operator. So no rule for the seal can tell the two apart.

## Fix

The likeliest way to such an empty directory is closed: a chunkserver makes no new disk below a mount point that `/etc/fstab` lists and that has nothing mounted on it.
That directory counts as one that hasn't opened, so its disk is absent and not destroyed.

## Test

    cargo test -p tallyfs --test e2e not_mounted
    cargo test -p tallyfs-sim --test hidden_losses two_disks_that_return    # expected to fail

## Cost

Opening a disk reads two small tables. A directory below a listed mount point that is meant to stay unmounted is refused until its line is removed.

## What is left

A disk that is mounted in another way, on a mount point that the server can write to, still looks replaced. So does a disk that is mounted at `/srv/tallyfs` or above it, under the shipped systemd unit:
`ReadWritePaths` binds that directory onto itself, and the check takes any mount for the disk. The shipped layout, with each disk mounted below `/srv/tallyfs`, isn't affected.
The offsets aren't given out again, and the disks that return keep the records in quarantine for a week.
Putting them back would mean changing a final seal behind the cursors that have passed it, and that wasn't tried.

## Review

An independent review ran a chunkserver against an fstab with a root line, two swap lines, a `noauto` line and a `nofail` line. It made a disk in a directory outside those mount points, and refused only the directories below the two that weren't mounted.
With such a mount point bound onto itself, it made a new disk there. That the systemd unit has this effect is inferred, since the unit wasn't run.
