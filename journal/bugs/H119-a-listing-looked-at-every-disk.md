# H119: Each `ListFiles` looked at every disk of the cluster, while heartbeats waited

## How it showed

An independent review of [L29](L29-a-seal-from-one-old-image.md)'s alarm timed the search for late replicas. It took 0.3 ms with 3,000 disks in a development build, and 56 ns with three.
Any token that may read one file could ask for that search without pause. It holds the lock that each heartbeat needs, and lies outside the queue of searches, so in a large cluster it could have delayed heartbeats. That flood wasn't run.

## Cause

The search went through every disk's report, though nearly always none has a late replica.

## Fix

The leader keeps the set of disks whose last report had one, and looks only at those.

## Test

    cargo test --workspace --test catalog finding_the_late_replicas

It failed before the fix.

## Cost

A heartbeat updates that set for each of its disks.

## What is left

Nothing.

## Review

The test compares times, so an independent review ran it 1,000 times, 24 at once on eight busy cores, and it always passed. It takes the best of 50 tries of a few microseconds each, and allows a factor of 30, so load fails it only by interrupting all 50.
It would fail on a clock too coarse to measure one try. It was kept, since a count would see only the loops that had been given a counter.

A second independent review read the fix, and found no fault. Each heartbeat brings the set up to date for each of its disks, and a disk that is no longer up is left out when the set is read.
