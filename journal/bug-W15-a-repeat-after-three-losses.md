# W15: A cursor can repeat a record after all three disks lose the end of a lease (open)

## How it showed

An independent review of [W10](bug-W10-cursors-after-a-second-seal.md) scripted it on a fake cluster. A consumer reads committed records from an open lease, and saves its cursor. The lease is then sealed without them, and their writer, which never
had its acknowledgements, sends them again. The consumer gets them a second time, with no error.

## Cause

A seal with no live replica takes the longest of what the disks hold. If two disks are destroyed and the third comes back as an old image, that can be short of records that were committed after the primary's last report.
The layout then shows no hole, so the look-back takes the resends for first copies. It takes a loss on all three disks, and acknowledged records go in the same stretch.
By reading, forgetting all three servers doesn't cause it, since such a lease is never sealed, and the trim that removes it is a hole that readers see.

## Test

`cargo test --workspace --test scripted all_three_disks` is marked as expected to fail.

## What is left

The coordinator can't tell this seal from one after a power cut, so only the cursor could know. It could carry the offset of the last record that it delivered from each unfinished chunk, as it does for evicted provisional deliveries.
Every reader would then have to keep asking the coordinator whether those chunks are finalized. That was designed and not built.
