# H1324: A writer failed when retention had passed its bound

## How it showed

The suite's test of the main job failed once on a busy machine, under `retention --age 20s`. A quiet writer raised `AppenderFailed`, since "that part of the file has since been trimmed or lost", and every reader had 6 of its 12 records.
That run left no logs. Two stories give the same error, and so did both on real processes of 0.4.0, where 12 of 13 writers failed beside a follower. No acknowledged record was missing.

## Cause

A writer that is in doubt has the leader search from its bound. If retention has passed that, the outcome is unknown, and the appender fails.

- **A quiet writer trusted its commit mark for 40 s,** which is longer than that retention. Its lease could fail and be dropped unnoticed. If the former primary was silent when the next record came, the record was in doubt, though it couldn't have been stored. This fits the suite's failure, in which no writer is paused.
- **A writer that was paused** through a failover came back within its minute of retries, to find its lease dropped.

## Fix

A lease's offer says whether retention outlasts a resend window. Only then is an old mark trusted. Otherwise an empty request goes first, which leaves nothing in doubt.

When retention drops a failed lease while its writers may still be retrying, the leader puts off discarding its last ten seconds of chunks. A late writer names the last lease that it is in doubt about, so the leader searches only there, and later trims don't matter.

| Rejected | Why |
|---|---|
| Retention waits a minute after a failover | [It fills the disks](H1323-a-short-wait-suspended-retention.md) |
| The writer says how long ago it sent the record | A paused machine's clock would then store a record twice |
| The leader lists the frames before it drops them | After a rack's death it would read the end of every file, though hardly any writer asks |
| No mark lasts over 5 s | [Every quiet writer would pay a round trip](../between-two-records.md), whatever its retention |

## Test

```sh
cargo retest --test stories windows::retention
```

The mutants are `old-marks-under-retention` and `forget-failed-tails`.

## Cost

Under a rule of less than two minutes or 1 GiB, and in any file until the upgrade is finalized, a record that follows a pause of over 5 s takes one more round trip. A failed lease's end takes space until a minute after its seal. We first kept it for the whole resend window, and under a rule of 10 s that doubled the disks' use for two minutes.

## What is left

A writer that is paused or cut off for longer than the retention still fails, truthfully, if the leader has no such chunks for it. That is so after an election, when space is short, for a numbered batch, if it is in doubt about two leases or about one that didn't fail, and below level 4.
