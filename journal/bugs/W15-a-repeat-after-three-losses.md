# W15: A cursor repeated a record after all three disks lost the end of a lease

## How it showed

An independent review of [W10](W10-cursors-after-a-second-seal.md) scripted it on a fake cluster. A consumer reads committed records from an open lease, and saves its cursor. The lease is then sealed without them, and their writer, which never
had its acknowledgements, sends them again. The consumer got them a second time, with no error. So did Python's incremental scans, and a running reader that had forgotten the writer.

## Cause

A seal with no live replica takes the longest of what the disks hold. If two disks are destroyed and the third comes back as an old image, that can be short of records that were committed after the primary's last report.
The layout then shows no hole, so the look-back took the resends for first copies. The coordinator can't tell this seal from one after a power cut, so only the reader can know.

## Fix

A cursor has the offset of the last record that it delivered from each lease while that was open. A seal keeps a prefix of its lease, so one offset stands for all of those records. A look-back that finds no frame there
counts the offset as gone, and a resend that was first sent before it is then `MayRepeat`. The cursor already had such offsets for evicted provisional deliveries, so its text has no new field, and older cursors are read as before.

The offset is dropped once its chunk is finalized or trimmed. A reader asks about it only after it has moved on from that lease. The cursor of an incremental scan has each open lease's commit mark instead.

A cursor that is past the new end misses nothing of later leases, since after a seal with no live replica the next lease starts beyond the old one's limit (S12). A running reader that still remembers the writer skips the resend, as it did before.

## Test

```sh
cargo test --workspace --test scripted lost_ends
```

The first test had removed a *finalized* chunk from a fake layout, which no seal does. It was [replaced](../replaced-tests.md) by one that reads an open lease.

## Cost

A cursor is about 10 characters longer for each open lease that it has read. A follower makes about one more `Locate` call for each lease, in the background, and at most one in 3 s. A reader that resumes from a cursor makes
one if the cursor has left a lease behind, and an incremental scan makes one or more. Speed was not measured.

## What is left

Unless its cursor lists the writer ([W16](W16-a-resend-after-the-window.md)), the consumer stops with `MayRepeat`, and needs one run with repeats allowed. A reader isn't told that acknowledged records were lost in the same stretch, which is [L29](L29-a-seal-from-one-old-image.md).

## Review

An independent review ran the tests with and without a list of writers in the cursor, and read the fix. It found one twin, [W32](W32-a-repeat-after-accept-loss.md).
