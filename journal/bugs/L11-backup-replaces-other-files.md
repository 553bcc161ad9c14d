# L11: `backup` replaced another cluster's backup, a link or a device

## How it showed

After every coordinator was wiped and `init` was run again, the timer replaced the only backup with one of an empty cluster. `backup` also replaced a symbolic link or a pipe with a regular file.

## Cause

The command checked only that the file was empty or began with a backup's magic number.

## Fix

The target must be missing, an empty regular file, or a backup of the same cluster in the same format. The leader must have that backup's log position in its history, since coordinators on old images would otherwise replace a newer backup.
Just before the rename, the file's kind, cluster and log index are checked again.

## Test

```sh
python -m pytest testing/interop -k "backup_timer or not_a_regular_file or replace_a_newer_one"
```

## Cost

A backup's header has its log position, and `BeginBackup` carries that of the backup to be replaced. A backup through a symbolic link is refused, and so is one over a backup in an older format.

## After an accepted loss

A reading of this file found that `backup` still replaced a backup of the history that `accept-loss` had given up, since that counts as part of the history. The leader now demands that it has applied the entry itself.
So a timer's backups fail until that file is moved away. `a_backup_of_history_that_was_given_up_is_not_replaced` fails without this.

## Review

An independent review read the change and ran its tests, and found nothing.

A second independent review read the check of the log position, and found no fault.
