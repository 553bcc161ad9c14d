# L29: Two empty disks and one old image are sealed short

## How it showed

In the simulator, a lease's three servers stopped together. One came back on an old image, and two with empty directories. The lease was sealed where the image ended, with no alarm,
and the 24 records that had been acknowledged since the last heartbeat stayed missing when the two real disks returned.

## Cause

The seal sees exactly what it would see after two disks were replaced and the third lost its power. Promises 2 and 17 of [the frozen list](../../testing/promises/PROMISES.md) demand that it then goes ahead with no operator. So no rule for the seal can tell the two apart.

## Fix

**The records are now put back when a real disk returns.** [Reopening a seal](../reopening-a-seal.md) has that design. What follows are the earlier steps, which still apply. The quarantine is now only for frames that can't be put back.

The likeliest way to such an empty directory is closed: a chunkserver makes no new disk below a mount point that `/etc/fstab` lists and that has nothing mounted on it.
That directory counts as one that hasn't opened, so its disk is absent and not destroyed.

A directory that is bound onto itself, as a systemd unit's `ReadWritePaths` does, doesn't count as mounted.

A writer that outlives the three servers knows what was acknowledged, and now says so. Each acknowledgement has a keyed tag over the lease, the primary's incarnation and the commit mark.
The writer sends its highest mark with `CannotReach`, which it already repeats while its primary doesn't answer. No seal ends below a mark with a good tag, so the seal waits with an alarm, and has every record once a real disk returns.

- The key is the one for frames' tags. A mark's tag is a hash of 32 bytes and a frame's of 20, so a client learns no frame's tag.
- A good tag is only ever on a true mark, which a heartbeat could have brought as well. So a replay does nothing, and a hostile writer can't hold up a seal.
- While the lease is open, the mark stays in the leader's memory. It comes without the chunks' digests, so in the catalog it would let a writer have the primary's own reports ignored.
- Once the lease is being failed over, the mark binds the seal at once. It reaches the log in the batch that all heartbeats share, so writers can't add to the rate of entries that heartbeats may cause.

The return of a disk with more than the seal can be told. The catalog remembers each file's last 128 seals that had no live replica. A replica of such a lease that has frames beyond the seal is copied to `quarantine/late_…` before it is cut or deleted.
No timer and no limit on the quarantine's size removes that file. Its server reports it in every heartbeat, and `status` has a notice that names the file and the `tallyfs inspect` command that prints its records, until an operator moves it away.
It is an alarm, and `fsck` isn't clean, if the frames prove a loss, if none of the lease's own disks answered the seal, or if the lease was open when history was lost. Otherwise the disk may only have been mounted late, with a last batch that was never acknowledged, and promise 17 demands that the cluster then recovers by itself.
In either case the metric `tallyfs_replicas_beyond_seal` counts the file, and the alert `TallyfsRecordsBeyondSeal` fires.

The proof is a commit mark in each frame. The primary puts in a frame's tag how many of the chunk's earlier records weren't yet committed. If that is fewer than lie between the seal and the frame, the first record that the seal lacks was on all three disks.
No seal lacks such a record unless all three were harmed, so the alarm is never raised within the limit of promise 2.

## Test

    cargo test --workspace --test e2e not_mounted
    python -m pytest testing/interop -k bound_onto_itself
    cargo test --workspace --test hidden_losses -- a_disk_that_returns_with_more proves_the_loss never_committed
    cargo test --workspace --test e2e status_and_fsck_exit_3
    cargo test --workspace --test hidden_losses surviving_writers
    cargo test --workspace --test hidden_losses two_disks_that_return

`a_disk_that_returns_with_more…` and `one_frame_after_the_first…` fail if the commit marks are ignored. Of the first six stories in `surviving_writers`, four fail if the writer's mark is ignored, two if it never reaches the log, and one if its tag isn't checked. `two_disks_that_return_after…` has no writer left, and fails without the reopening.

## Cost

Opening a disk reads two small tables. A directory below a listed mount point that is meant to stay unmounted is refused until its line is removed.

Each acknowledgement costs the primary one keyed hash, and is about 9 bytes longer. `CannotReach` has one more field. A frame that only a writer knew to be committed now needs `--acknowledged` to be given up on.

The commit mark takes 16 of the tag's 64 bits, and no space or sync. Older tags stay valid, and prove nothing. `Adopt`, `Discard`, a disk's report and the reply to `ListFiles` each carry one more value for it, and each `ListFiles` looks at every disk's report.

A file in the catalog, `Adopt`, `Discard` and a disk's report each have one more field or case. A replica is also kept and reported when its frames were never acknowledged, since nothing tells the two apart.
That takes a stop of all three servers, a disk that is missing or damaged at the seal, and its return.

## What is left

Until a real disk returns, the records are missing with no word of it. No mark on a disk can help there, since a frame's mark is below that frame, and an old image has only the marks that it had when it was taken.
The coordinators' marks already count, since no seal ends below one. So the loss is of what was acknowledged after the primary's last heartbeat, and after the highest mark that a writer reports before the seal.
A writer reports nothing if it has finished, has died too, or has no record outstanding. Its report can also come too late, as when the coordinators were down as well and seal the lease as soon as they are back. The seal doesn't wait for writers, since it can't know that there are any.
A report that comes after `accept-loss` is ignored, since the catalog then no longer has the incarnation that its tag covers.
A disk that isn't in `/etc/fstab`, on a mount point that the server can write to, still looks replaced.

When a disk returns too late for its frames to be put back, `status` still exits 0, with a notice and an alert, if no good frame of the same chunk was placed after the first lost record was committed. That is so when only the chunk's last batches were lost, and `one_frame_after_the_first…` shows both sides of it.
Those batches are the same bytes whether or not the third disk ever got them. So a second disk that returns with them proves no more, and nor does a later frame with no mark, since a primary sends batches without waiting for earlier ones.

One thing would narrow this further, and doesn't close it. A second round of syncs before each acknowledgement would leave a mark after every acknowledged batch. That doubles the latency of every append, only to turn a notice into an alarm, so it wasn't built.

We first argued that the records couldn't be put back, since a reader that had passed the seal would look back, find a first copy that it had never delivered, and drop the resent one. That holds only for a reader that isn't told of the change.

## Review

An independent review ran a chunkserver against an fstab with a root line, two swap lines, a `noauto` line and a `nofail` line. It made a disk in a directory outside those mount points, and refused only the directories below the two that weren't mounted.
With such a mount point bound onto itself, it made a new disk there, which has since been fixed. That the systemd unit has this effect is inferred, since the unit wasn't run.

A second independent review found that the report, which was then an alarm, broke promise 17. A primary had a frame that was never acknowledged, the power was cut, and its disk and one other were mounted late. Nothing was lost, but the cluster stayed unhealthy until an operator came.
The black box's fault `former_disks` can do the same. It is now a notice, and the test is `a_disk_that_returns_with_a_frame_that_was_never_acknowledged…`.
The two of 200 random seeds that kept such a replica had another cause. Each kept a verbatim copy of a lease with a bad sector, and neither does since [that copy stopped making up zeros](L19-last-replica-of-an-unsealed-lease.md#review).

An independent review of the commit mark ran these tests, and found no false alarm. A tag from before there were marks proves nothing, which `tags_without_a_commit_mark…` now shows. By reading, a void can only hide a proof, and so can a rotten frame, at which the search stops. No code compares whole tags any more.
It found that each `ListFiles` looked at every disk, which is fixed as [H119](H119-a-listing-looked-at-every-disk.md). It agrees that the disk format stays 5, since a new number would refuse directories that are read correctly.
But `49f3cdf` would open a newer directory, and find no frame after a lost header, so the changelog now says not to go back to it.

An independent review of the writer's mark found no fault. It ran these stories in the simulator, and kept the first two as tests.

- On ten seeds, it closed in to 50 µs on the last moment at which a mark counts. The lease was either held with an alarm until a real disk returned, or sealed as if there had been no mark.
- A trim gets rid of a lease that only a writer's mark holds up, and a later report of that mark does nothing. Removing the file leaves the alarm for as long as the file is in the trash, from which it can be brought back. A purge ends it, which `the_alarm_of_a_removed_files_lease…` shows.
- On 300 seeds, it took marks under pipelined load, with padding and reset connections, and then cut the power and wiped two disks. In a third of them the last server stopped within 100 ms of a failover's start. The one disk always sufficed for a seal with no alarm.
- In 24 runs the coordinators went back to old images, from before or after the lease's grant, while a writer repeated its mark. No seal was held up. No run was made to reuse a lease's id: by reading, `accept-loss` skips those ids, and the tag also covers the primary's incarnation.
- 3,000 reports of 24 rising marks, over 16 s, came with 18 entries of the log. The largest mark and tag fit a client's request.

It only read the case of a closed lease, where a mark is treated as a heartbeat's is.

## Outcome

Since 0.4.0 every late replica is an alarm, with or without proof, and its records are no longer put back. See [seals that never change](../seals-that-never-change.md).
