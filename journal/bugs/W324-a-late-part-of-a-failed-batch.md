# W324: Part of a batch that got 503 could land after its shipper's later batches

## How it showed

A review of the journal found it admitted in [failing-an-appender.md](../failing-an-appender.md).

## Cause

The gateway replaced a failed appender with one that had a new writer id, and a primary orders only the records of one writer.

## Fix

The new appender goes on under the old one's writer id, from its next sequence number. A primary that has taken one of its records refuses the earlier ones (S8). Unnumbered batches that go through different gateways, or through one that has restarted, still have no order.

## Test

`a_record_that_was_held_up_is_not_stored_behind_those_of_its_appenders_successor` runs with and without the succession, and gets the late record only without.

## Cost

None.
