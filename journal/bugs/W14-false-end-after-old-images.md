# W14: Coordinators that all returned on old images gave a false end of file

## How it showed

Every coordinator restarted on an image from before a file's only record. A reader that came at once was told that the file ended at 0.

## Cause

The leader stopped only once a server had shown it a log position outside its history, and answered readers until then.

## Fix

The members keep a flag in memory, which says that their history has been checked against the servers. Each leader passes it to its followers, so only a restart of them all loses it, and the alarm clears it.
A leader without it answers no reader until all but two servers have been checked, or at least one has and the rest are missing. Every lease has three servers, so one of them is among those checked.

## Test

```sh
cargo test --workspace --test known_faults go_back_in_time
```

## Cost

Raft's messages have one flag more. After all coordinators restart, reads wait for the servers' first heartbeats, and for about 6 s if more than two servers are down. An ordinary election costs nothing.

## What is left

See [W21](W21-false-end-with-three-servers-down.md).

## Review

An independent review read which requests wait for the check, and found no reader's that doesn't. It showed the case that the fix admitted, which is now W21. Its original tests were marked as failing on a90b95d.
