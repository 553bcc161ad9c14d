# W59: One damaged replica is mended many times over (open)

## How it showed

An independent review of [L63](bug-L63-a-frame-that-a-copy-had.md) saw a replica mended in place, and then dozens more copies to the same disk within a second. They move no data, since the disk has the chunk by then.
But each takes a log entry and a chunk's worth of repair's budget, and `repair status` counts its bytes as copied. Nothing is lost.

## Cause

The leader goes by the disk's last report of damage until the server's next heartbeat.

## Fix

There is none yet. An attempt took the replica off that report when a copy succeeded, and dropped the cached statuses of the disks. That cut 39 copies to one on the test's first seed, and passed 200 random seeds.
The test's second seed still made three copies, for a reason that wasn't found, so the attempt wasn't kept.

## Test

    cargo test --workspace --test known_faults mended_by_one_copy

It is expected to fail.
