# W1401: A group passed a moved topic's unread records

## How it showed

An independent test of the Kafka port moved a topic while its group was behind. The group went on with no error if the next topic had fewer partitions, if an empty topic had been made and deleted in between, or if the replacing file had an offset of the same group. A running kafka-go member always did (W972).

## Cause

The stop depended on a request about the very partition, on a flag that a removal cleared, and on an entry that any opening of the group's consumer forgot.

## Fix

One rule in the catalog decides from the offsets that moves have left, and a member's commit can't clear them. See [the journal](../a-groups-offset-in-one-rule.md).

## Test

`catalog::unread_offsets` in the coordinator's tests tries every history of five steps. The stories are in `kafka_unread.rs`. The mutants are `forget-a-group-left-behind`, `forget-a-missing-partition` and `commit-past-an-ended-topic`.

## Cost

A member that had read a moved topic without committing its end is stopped too. A rename of a topic scans the groups' notes.
