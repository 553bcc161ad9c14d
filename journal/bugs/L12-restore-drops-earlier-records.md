# L12: A restore silently dropped records from before the backup

## How it showed

500 records were acknowledged, a backup was taken, and the open chunk's three servers were drained. After the restore, `cat` exited 0 with no records, and `status` was healthy.

## Cause

`accept-loss` discarded the commit mark of each open lease, in case its chunks had been trimmed since. The lease was then sealed from whatever its three disks held, which was nothing.

## Fix

The mark is kept, so such a lease stays unsealed. Readers get an error there, and `status` raises the alarm for a lost lease. A backup first asks each primary for its mark, and waits until the catalog has that mark
or the lease is sealed, so that it also covers records that were acknowledged just before it.

## Test

```sh
python -m pytest testing/interop -k before_the_backup
cargo test --workspace --test known_faults a_backup_knows
```

## Cost

A backup makes a call for each open lease, and waits about a heartbeat if any is busy. It takes 15 s longer while a lease can't be sealed. If an open lease's chunks were trimmed after the backup, the operator has to trim that lease again, as was already so for recorded chunks.

## What is left

Nothing. Since [L28](L28-restore-and-moved-replicas.md), the seal finds replicas that have moved.

## Review

The first fix waited for a fixed 1.6 s. An independent review showed that a backup then lacked a record whose primary had just been cut off from the coordinators, and replaced the timer with the wait above.
`a_backup_knows_of_a_record_whose_primary_is_out_of_touch` fails with the timer put back.

A second independent review read the backup's wait for commit marks (1417114), and found it bounded. It ran nothing.
