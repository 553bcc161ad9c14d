# W390: A leader with a slow clock emptied earlier windows of time

## How it showed

An independent test stepped the leader's clock back. Windows from before the step then lacked their records for good. A review of the documented limits found the other half (W323): a window that had been read could gain records.

## Cause

Stamps and rows took the leader's wall clock as it was. The search for a time starts after the last row with an earlier time, so one row with a slow time hid all the rows before it.

## Fix

The cluster has a time of day that doesn't fall by itself (`TimeOfDayClock`). Each leader begins it from the log, and logs it before a reader may resolve a time.

A plain running maximum would leave a cluster in next year for a year, after one bad step. From the leader's clock alone, a step back and the undoing of a step forward look the same. We considered judging by which clock had lasted longer, but that verdict changes with time, and windows with it.
So heartbeats bring the chunkservers' clocks, and the time goes back only if their median agrees.

## Test

`a_leader_whose_clock_is_slow_moves_no_record_out_of_its_window` and `a_window_that_has_been_read_gains_nothing_under_a_new_leader_that_is_a_little_behind` failed without the fix.

## Cost

Nine bytes in a heartbeat at level 2. Reads of recent times add up to two log entries a second to an idle cluster. A clock that is put back takes about 3 s to be believed, and one that is up to 10 s behind delays reads by that much.

## What is left

W380: if most machines are wrongly set back together by over 10 s, as on a cluster of one machine, the time follows them. So it does below level 2. `a_window_keeps_its_records_when_every_machines_clock_steps_back` is marked.

Part of that is fixed. Once such a step has been undone, the rows from between the two steps no longer hide earlier ones, so every window has its own records again.
`a_window_has_its_own_records_again_once_every_machines_clock_has_been_put_right` failed without that. The records from between the steps then follow the last record before them, so that record's window can gain them.

While the clocks are wrong, or if they pass the old time before they are put right, the cluster sees just what it would if its clocks had begun ahead and been corrected. Refusing to go back would leave such a cluster ahead for good,
and waiting a while before going back would only move the fault to longer steps. Telling the two apart takes an operator's word, for which there is no command.

[W380](W380-every-clock-set-back.md) has since replaced this rule, and added that command. What this section describes is left only below level 2.
