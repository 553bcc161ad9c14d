# L12: A restore silently dropped records from before the backup

## How it showed

500 records were acknowledged, a backup was taken, and the open chunk's three servers were drained. After the restore, `cat` exited 0 with no records, and `status` was healthy.

## Cause

`accept-loss` discarded the commit mark of each open lease, in case its chunks had been trimmed since. The lease was then sealed from whatever its three disks held, which was nothing.

## Fix

The mark is kept, so such a lease stays unsealed. Readers get an error there, and `status` raises the alarm for a lost lease. A backup first waits for a heartbeat from the primaries,
so that its marks also cover records that were acknowledged just before it.

## Test

```sh
python -m pytest testing/interop -k before_the_backup
```

## Cost

A backup takes 1.6 s longer while any lease is open. If an open lease's chunks were trimmed after the backup, the operator has to trim that lease again, as was already so for recorded chunks.

## What is left

The loss is loud, but the records are not put back in their file. Their replicas on other disks are set aside in `quarantine/`, where `tallyfs inspect` reads them.
The backup waits for a fixed time, so it lacks the newest mark of a primary that is out of touch just then.
