# H1323: A restart of 8 s suspended retention until the disks were full

## How it showed

An independent test of limits restarted one of three servers under `retention --age 10s`. Retention then dropped nothing for five minutes, and appends were refused from 120 to 365 s. The full disks made more seals late, so appends stopped again with no new fault.
A shorter rule said that it dropped 4,758 records, and dropped none. Neither `status` nor `retention` named the hold.

## Cause

A seal that took over 5 s suspended its file's retention for at least five minutes. A second hold, for a chunk whose servers were down, did so for twice the wait. Neither looked at free space or at a new rule.

## Fix

[One hold](../catching-up-after-a-wait.md) replaces both. It costs as much space as the wait lasted, and ends if space is short or the rule is set again. It takes effect at every level.

An independent test of the core also found that each new leader held every file with overdue chunks, so that elections kept retention off for good. From level 4 a wait for servers is logged, and a new leader holds only what the log shows. Below that, such holds end once a chunk is ten minutes overdue.

Retention still can't pass a seal that isn't final, since nobody can have read the records behind it. `status` and `retention` now say so.

## Test

```sh
cargo retest --test stories retention_holds
```

The mutants are `obey-the-old-pause`, `hold-on-full-disks`, `hold-at-every-election` and `hold-against-the-operator`.

## Cost

After a short wait, a reader has as long again to catch up, and no longer five minutes. Below level 4, changes wait for one entry of the log at each trim in the five minutes after a late seal.
