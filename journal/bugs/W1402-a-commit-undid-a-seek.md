# W1402: A seek missed a quiet group, or was undone by a commit

## How it showed

An independent test of the Kafka port ran `consumer seek` on a quiet topic, and five clients stayed where they were. A member's first commit undid `seek --create`, and a consumer that used `assign` undid any seek.

## Cause

A gateway learnt of a seek only when a commit was fenced. It didn't remember having seen no consumer, and it opened the consumer again for anybody who was no member.

## Fix

The gateway remembers what it last saw in each partition, and looks again every 5 s while members send heartbeats. A commit from outside the group counts only if its client can know of the seek. See [the journal](../a-groups-offset-in-one-rule.md).

## Test

The stories in `kafka_unread.rs` whose names have `seek`. The mutants are `watch-no-group` and `outsider-undoes-a-seek`.

## Cost

A running group costs the leader one read for each partition every 5 s, and up to three before the upgrade is finalized. After a seek, a script must list or describe the group before it alters its offsets.
