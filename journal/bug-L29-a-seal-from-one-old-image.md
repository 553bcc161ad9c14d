# L29: Two empty disks and one old image are sealed short (partly open)

## How it showed

In the simulator, a lease's three servers stopped together. One came back on an old image, and two with empty directories. The lease was sealed where the image ended, with no alarm,
and the 24 records that had been acknowledged since the last heartbeat stayed missing when the two real disks returned.

## Cause

The seal sees exactly what it would see after two disks were replaced and the third lost its power. Promises 2 and 17 of [the frozen list](../testing/promises/PROMISES.md) demand that it then goes ahead with no operator. So no rule for the seal can tell the two apart.

## Fix

The likeliest way to such an empty directory is closed: a chunkserver makes no new disk below a mount point that `/etc/fstab` lists and that has nothing mounted on it.
That directory counts as one that hasn't opened, so its disk is absent and not destroyed.

A directory that is bound onto itself, as a systemd unit's `ReadWritePaths` does, doesn't count as mounted.

The return of a disk with more than the seal can be told. The catalog remembers each file's last 128 seals that had no live replica. A replica of such a lease that has frames beyond the seal is copied to `quarantine/late_…` before it is cut or deleted.
No timer and no limit on the quarantine's size removes that file. Its server reports it in every heartbeat, and `status` has a notice that names the file and the `tallyfs inspect` command that prints its records, until an operator moves it away.
It is an alarm only if none of the lease's own disks answered the seal, or if the lease was open when history was lost. Otherwise the disk may only have been mounted late, with a last batch that was never acknowledged, and promise 17 demands that the cluster then recovers by itself.
In either case the metric `tallyfs_replicas_beyond_seal` counts the file, and the alert `TallyfsRecordsBeyondSeal` fires.

## Test

    cargo test --workspace --test e2e not_mounted
    python -m pytest testing/interop -k bound_onto_itself
    cargo test --workspace --test hidden_losses a_disk_that_returns_with_more
    cargo test --workspace --test hidden_losses two_disks_that_return    # expected to fail

## Cost

Opening a disk reads two small tables. A directory below a listed mount point that is meant to stay unmounted is refused until its line is removed.

A file in the catalog, `Adopt`, `Discard` and a disk's report each have one more field or case. A replica is also kept and reported when its frames were never acknowledged, since nothing tells the two apart.
That takes a stop of all three servers, a disk that is missing or damaged at the seal, and its return.

## What is left

Until a real disk returns, the records are missing with no word of it, and then there is a notice and an alert, but `status` exits 0. A commit mark that was saved with the frames would prove some of these losses, and allow an alarm for them. None was built. A disk that isn't in `/etc/fstab`, on a mount point that the server can write to, still looks replaced.

The records aren't put back in their file, because that would lose records in the innocent history. There the frames were never acknowledged, and their writers have sent them again under a later lease.
A reader that had passed the seal would meet such a resent record, look back, find the first copy that had just been put behind it, and drop the only copy that it would ever get. Promise 4 of the frozen list forbids that.
Nor can they be appended at the file's end. Under their own writer and number they would follow that writer's later records, which breaks promise 19. Under a new writer, those that had been sent again would be read twice, which breaks promise 6.

## Review

An independent review ran a chunkserver against an fstab with a root line, two swap lines, a `noauto` line and a `nofail` line. It made a disk in a directory outside those mount points, and refused only the directories below the two that weren't mounted.
With such a mount point bound onto itself, it made a new disk there, which has since been fixed. That the systemd unit has this effect is inferred, since the unit wasn't run.

A second independent review found that the report, which was then an alarm, broke promise 17. A primary had a frame that was never acknowledged, the power was cut, and its disk and one other were mounted late. Nothing was lost, but the cluster stayed unhealthy until an operator came.
The black box's fault `former_disks` can do the same. It is now a notice, and the test is `a_disk_that_returns_with_a_frame_that_was_never_acknowledged…`.
The two of 200 random seeds that kept such a replica had another cause. Each kept a verbatim copy of a lease with a bad sector, and neither does since [that copy stopped making up zeros](bug-L19-last-replica-of-an-unsealed-lease.md#review).
