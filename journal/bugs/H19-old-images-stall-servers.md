# H19: Coordinators on old images stalled running servers, with no alarm

## How it showed

All coordinators went back to old images while the servers kept running. If no server had acted on the lost entries, appends were refused while `status` said healthy.
If the lost entries had recorded finished chunks, the file could not be read.

## Cause

A server dropped every heartbeat reply whose log index was below the last that it had seen. It also forgot recorded chunks without noting the log position that told it to.

## Fix

Indices are compared only within one leader epoch. A server notes the position of every reply that lists a lease, so the second case raises the alarm (S19).
It notes that in memory, since what it forgets is in memory too, and so a busy disk gets no more syncs.

## Test

```sh
cargo test --workspace --test rolled_back_coordinators
```

## Cost

Coordinators that all go back raise the alarm in more cases than before.

## Review

An independent review read the change and ran its tests, and found nothing. Its original tests were marked as failing on a90b95d.
