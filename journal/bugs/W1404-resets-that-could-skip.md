# W1404: A group was reset to the end after a restore, or in a partition that had been empty

## How it showed

An independent review of the known issues showed that the rest of [W312](W312-a-returned-file-or-a-restore.md) and [W810](W810-a-prepared-group-skipped.md) broke our own promises, whatever Kafka does.

## Cause

Nothing told a group that a restore had lost from a new one. A partition with a lease counted as having records, and a note that was made late counted every partition as old.

## Fix

Accepting a loss suspends `auto.offset.reset` until `accept-loss --resume groups`. Only reported records count. A partition is also new to a group whose consumer in another partition may be older, unless the note says otherwise from before the partition came.

## Test

`a_young_group_that_loses_its_members_and_its_gateway_during_a_restore_skips_nothing`, `a_group_begins_at_the_start_of_a_partition_that_was_empty_but_had_a_lease` and `a_group_begins_at_the_start_of_each_partition_that_may_have_been_added_at_level_1`.

## Cost

Each prefers a repeat: a group on `latest` may get old records. Counting only reported records needs level 4.
