# W440: Readers by number, and new consumers, passed a loss in silence

## How it showed

An independent test restored a backup, and forgot the three servers of a file's only lease. `cat` failed, but `cat --order number` and a new `consume` exited 0 with none of its 300 records.
Looking for twins found two that need no restore: giving up on a file's first record, and giving up on any record of a wide file that had no number yet.
The same test saw `stat` give a count that lacked acknowledged records, for as long as their seal waited.

## Cause

A reader by number learns of a loss only from a leap. New readers began at the first stored number, which can lie beyond the leap. And a give-up leapt only if it withdrew a number.

## Fix

While a file has a destroyed lease or a void that hasn't been trimmed, its first number is the start of the leap before its first record (`Catalog::file_numbers`). Every give-up leaps.
`stat` and `ls` say when a file's figures await a seal.

## Test

In `testing/sim/tests/stories/leaps.rs`, the two named `new_readers_stop_at_…` and `a_reader_by_number_stops_at_a_void_whose_record_never_had_a_number` failed without the fix.
`a_count_that_lacks_acknowledged_records_says_that_it_awaits_a_seal` uses the new field.

## Cost

`first_number` can name no record. A Kafka consumer that starts at the earliest offset stops there, as it does at any other loss.

## What is left

Below level 2 only readers from the beginning are mended, since a consumer's first place and a leap are results of log entries.
A directory's totals don't say that a file beneath it awaits a seal. A trim of one lease of a wide file can take the leap of another lease's loss with it.
A read by number that starts at a time begins at a stored record, and so passes a leap just before that. [W600](W600-a-window-passed-a-given-up-record.md) mends this for give-ups.
