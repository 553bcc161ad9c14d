# L28: A restore doesn't find an open lease's replicas once they have all moved (open)

## How it showed

A backup is taken while a lease is open, and the lease's three servers are then drained. After a restore, the lease stays unsealed, with an alarm, and readers get an error there.
Three good replicas exist on other disks. They are set aside in `quarantine/`, where `tallyfs inspect` reads them.

If all three servers were also out of touch for the 15 s that the backup waits, the backup lacks their last commit mark. Records past the older mark are then missed with no alarm.

## Cause

A lease is sealed only from its own three disks, and the backup knows of no others. It doesn't know the length that the lost history sealed the chunk at, either.

## Fix

None was made. The seal would have to take sealed replicas from any disk, and wait for every server before it concluded that there were none. Take a new backup after a drain.

## Test

```sh
python -m pytest testing/interop -k that_a_drain_has_moved
cargo test --workspace --test known_faults three_servers_are_out_of_touch
```

Both are marked as expected to fail.
