# L19: The only surviving replica of an unsealed lease was never copied

## How it showed

A lease's three servers stopped together, and one came back. With a grace period of 3 s, its records were still on one disk 50 s later. Losing that disk would have lost them.

## Cause

Repair copied only chunks that are in the table, and a lease's last chunks get there with its seal. The seal rightly waits for the silent servers, since the one that is back may be an old image.

## Fix

The leader copies what a skipped lease's replicas have verified to other servers: at once if it is on one disk, and to three disks after the grace period. The catalog lists the copies with the lease.
A copy answers the seal in place of a disk that is destroyed, and never in place of a silent one, so it decides nothing that its source wouldn't have. It also gives the frames that have since rotted on the lease's own disks ([L63](L63-a-frame-that-a-copy-had.md)). Audits remove the copies that the seal doesn't use.

From a survivor's first bad frame on, its replicas are copied as they are (`CopyVerbatim`), with zeros for the sectors that can't be read. Such a copy gives a seal the answers that its source would,
so if it is all that is left, an operator can give up on the bad frame and keep those after it.

## Test

    cargo test -p tallyfs-sim --test hidden_losses unsealed_lease    # those named `…copied_past…` are for bad frames
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes silence,old_survivor

## Cost

An outage of two of a lease's servers for longer than the lease lasts now costs a copy of its unrecorded chunks, within repair's budgets. If a copy stands in for a destroyed disk, the seal also waits for that copy's server.
A lease in the catalog has one more field, and there is one more kind of log entry, and one more request. Speed wasn't measured.

A copy remembers a bad frame after its source has been destroyed. If no other disk has that frame, the seal waits for an operator, as it would have with the source, where it used to end before the frame.

## What is left

- Readers still get an error at the lease's end until its absent servers return or are forgotten, since nothing else can show where it ends. They read from a copy only once it stands in for a disk.
- A copy stays marked as cut short if a part of its source's log can't be read, if 64 KiB in a row can't, or if three tries fail. It keeps what was copied, but allows no seal.

## Review

An independent review read how a failover switches between a lease's disks and its copies, and found no way for a copy to decide what its source wouldn't have.
A survivor that stopped at rot wasn't copied at all. Its good prefix now is, and the catalog marks that copy as cut short. Such a copy answers only once all three disks are destroyed, and never allows a seal, so
readers get its records and then an error. The test of that is now `…is_copied_past_a_rotten_frame`.

A second independent review read the change for copies that are cut short (473ded3), and found no way for one to shorten a seal. It ran nothing.

A third independent review broke the verbatim copy twice, because it skipped 512 bytes for each failed read. A bad sector at a replica's end made the copy longer than its source, and the zeros looked like one more rotten frame, so the seal waited for an operator although two whole replicas were there.
And a read that failed only once left zeros over good frames. The copy now searches back for the first byte that can be read. The tests are `a_copy_past_a_bad_sector_makes_up_no_frame…` and `a_passing_read_error_leaves_no_zeros…`.
Two of 200 random seeds failed at such copies ([the simulator's part](../replaced-tests.md#bad-frames-in-a-copy-of-an-unsealed-lease)). It found no way for a copy to shorten a seal, or to give a reader a frame that doesn't verify.

A fourth independent review ran one attack on that search, with two bad sectors close together in the log, and found [L39](L39-a-short-frame-between-bad-sectors.md).
