# W391: A step forward stuck in a lease's stamps after the clock was put right

## How it showed

An independent test stepped the leader's clock forward and back. Later records kept the wrong time, and were missing from their windows.

## Cause

A lease's stamps never fall, and the lease went on. Rows from that period also kept their late times, so a search stopped at them.

## Fix

A primary hands its lease over when the cluster's time goes back to over 5 s before the lease's stamp. The rows between a step forward and the step that undid it count as recorded at the second.

## Test

`stamps_are_right_again_once_a_clock_that_was_ahead_has_been_put_right` failed without either half.

## Cost

Every lease that was used since the step is handed over within a heartbeat.
