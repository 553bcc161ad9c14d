# W315: A window of time that was read by number ended early

## How it showed

An independent test of whole-system histories cut a primary off from the coordinators for 2 s. `cat --order number --until T` gave 1 of 11 acknowledged records and exited with 0, and the next window lacked them too.

## Cause

`number_at_time` called `end_number` to wait until the catalog had numbered the records before the time. But `end_number` counts from a live lease's base, and waits for nothing. The catalog then answered with a next number that was as old as the last heartbeat.

## Fix

`number_at_time` calls `await_numbered`, the half of `end_number` that does wait. Every way of turning a time into a number goes through it. Of the other callers of `end_number`, none asks the catalog for a number afterwards.

## Test

`a_window_by_number_has_the_records_that_their_primary_has_yet_to_report` read 1 of 7 records without the fix.

## Cost

While a primary can't report, a time near the file's end waits for the next heartbeat or for the seal.
