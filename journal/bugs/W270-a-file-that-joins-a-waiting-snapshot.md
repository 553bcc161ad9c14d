# W270: A file that was moved in or undeleted while a snapshot waited lacked acknowledged records

## How it showed

Seed 801636 removed a file and undeleted it while a snapshot of its directory was being taken. The snapshot had the file, but none of its acknowledged records.

## Cause

The leader listed the directory once, waited for those files' records to be numbered, and stopped waiting for any file that was removed. The log entry then took whatever files were there by that time.

## Fix

The leader lists the directory again after each wait, until it has waited for every file that existed when it was asked. Newer files are owed nothing, so a directory that keeps gaining files doesn't hold it up.

A move can still be committed between the last listing and the snapshot's entry. So the leader checks the snapshot's files afterwards, and if it hasn't waited for one, removes the snapshot and refuses the request.
Putting the list in the entry would be simpler, but needs a new format, and up to 5,000 ids in the log.

## Test

`a_file_that_is_moved_in_while_a_snapshot_waits_has_its_acknowledged_records` read 2 of 26 records without the fix.

## The last instant

A review of the documented limits pointed out that if the leader stopped before it had removed such a snapshot, the snapshot stayed, and the client's retry succeeded.
At level 2 the entry lists the files that were waited for, and is refused for the moment if there is another. That costs up to 5,000 ids in the entry.
`a_move_just_before_a_snapshots_entry_makes_no_snapshot_that_has_to_be_removed` failed without it.
