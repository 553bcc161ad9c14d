# H15: A wiped coordinator never caught up under load

## How it showed

Under a steady load, a wiped member was sent 26 whole snapshots in five minutes, and never voted.

## Cause

Snapshots shared a connection with calls that timed out while the member was loading, and each timeout closed it. The leader also went on purging the log that would follow the snapshot.

## Fix

Snapshots have their own connections. The leader puts off purging while it sends one, for as long as its log is under half full.

## Test

```sh
cargo test --workspace --test stalls a_wiped_member
```

## Cost

The leader's log grows during a transfer, and clients' changes are slowed once it is a quarter full. That was not measured on real processes.

## Review

An independent review read the change and ran its tests, and found nothing. Its original tests were marked as failing on a90b95d.
