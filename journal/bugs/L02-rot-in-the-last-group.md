# L2: One flipped bit in a log's last group lost that group in silence

## How it showed

Two disks were wiped, and one bit was flipped in the last table of the third disk's log. 184 of 1,640 acknowledged records were gone, while `cat`, `fsck` and `status` all succeeded.
A bit that was flipped in the last record's own frame lost that record in the same way.

## Cause

Only the next commit group repeated a table, so the last table had no copy. A start also took any bad table or frame in the last two groups for a torn write. It couldn't do otherwise,
since a segment's file was used again, and so a sector that a write had missed could hold anything.

## Fix

[The format](../../crates/store/README.md#the-log) has the details.

- Each group ends in a copy of its table.
- A segment's file is never used again, so a sector that a write missed reads as zeros. A table counts the sectors of zeros that its frames really have. A group with more is torn, and was never confirmed.
  Any other bad frame is rot, and stays in its replica, where a seal finds it. etcd's log tells the two apart in the same way, though without the count.
- A table says whether the group before it had been confirmed, and two groups are in flight only within one segment.
- A torn group is cut at each lease's first bad frame, so it leaves no gap. What is cut goes to quarantine.

We rejected a commit mark that is written after each group, since it would double an append's syncs. We also rejected guessing from how nearly right a sector is, since a file that is
used again for similar records has nearly right sectors after an ordinary power cut.

## Test

    cargo test --workspace --test store -- recovery:: unsynced:: damage:: crashes::
    cargo test --workspace --test rotten_logs

The test of random crashes now also fails if any torn write passes for rot, for a gap or for an unreadable table. The simulator's random faults reach the last groups' frames and both tables.

## Cost

The disk format is 3, and a directory in format 2 is refused with a message that says how to bring its data over. A group is longer by its table, rounded up to 512 bytes, which often fits in its padding.
Long groups now always go to newly allocated blocks. That wasn't measured for the whole system, but [an earlier measurement](../write-path.md) of 256 KiB direct writes gave 3,850 a second against 4,510 over old blocks.
Short groups write zeros ahead of themselves in every segment, and not only in new ones, so their blocks are written twice.

## What is left

A sector of the last group that turns wholly to zeros leaves exactly the bytes that a torn write would. That was [L26](L26-zeros-in-the-last-group.md), and parity now rebuilds the sector.

## Review

An independent review asked whether an ordinary power cut can now pass for rot, and so make a seal wait for an operator. It found no such case.

- It added `no_power_cut_in_a_flood_of_sparse_records_passes_for_rot`, with tables of several sectors and records that are mostly zeros. All 5,000 seeds pass, and 49 of them tear a group whose table survives.
- The simulator passed 600 seeds from 771,000,000 on, of which 48 tore a group. Its operator gives up on nothing but counted losses.
- The lab's three power-loss scenarios passed on ext4 with seeds 77101 to 77103, at a quarter of their rates. No server logged a torn write in those runs, so only simulated disks have tested that branch.
- Two rarer torn writes do pass for rot. They are [H25](H25-torn-writes-that-pass-for-rot.md).
- A crash between a seal's cut and its rename leaves a gap at the sealed length. By reading, no seal waits for that gap, since a second seal looks no further than the first one's length.
