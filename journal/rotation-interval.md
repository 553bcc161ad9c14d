# How long a lease stays put

**The rule below has been replaced.** A lease now lasts for a tenth of its file's retention, between 20 s and an hour, less up to a quarter by its id (`coordinator/src/lease/age.rs`).
At full size, [a change of lease made a third of the slow appends](where-the-time-went-before-guides.md), and the life of a lease matters to little else than what retention and the disks' logs keep beyond the rule.
The one rule replaces the minute, the ten minutes and the exception for wide files. A limit on size counts too, or a quiet lease would hold a wide file's retention back for an hour.
A concurrent lease's range is still sized for ten minutes at most, since what it leaves unused is lost. The price is that a file with no retention leaves up to an hour of a lease's appends on three disks.

## The problem

All the chunks of a lease are on the same three servers. Short leases spread a file over the cluster, for its readers and for repair.
But at a hand-over the primary drains, an entry goes through Raft, three servers acknowledge the new lease, and the writers must find it. The
open chunk is also closed short.

## What was measured

`rotation_interval` in the coordinator's `Config` was varied, under orchard on 30 files with 4 MiB chunks. A lease that has finished no chunk stays ten
times as long. One run of five seconds each, on a quiet 32-core VM:

| Rotation interval | p99 on tmpfs at 250 MB/s | The servers' CPU there | p99 on slow disks at 100 MB/s | Longest there |
|---|---|---|---|---|
| 0.25 s | 3.9 ms | 24 s/GB | 93 ms | 128 ms |
| 2 s | 3.0 ms | 20 s/GB | 76 ms | 115 ms |
| 60 s, so no hand-over | 2.3 ms | 18 s/GB | 67 ms | 90 ms |

`testing/lab/scenarios/speed/hand-overs.toml` runs the shipped minute, in which every lease moves once between 45 and 75 s. On a busy VM its p99 was
24.6 ms before that time and 25.1 ms during it, and no record was stored twice.

## The choice

A minute. An append meets a hand-over about as often as the pause is a fraction of the rotation interval, so pauses of some tens of milliseconds
reach the p99 when leases last a few seconds or less. A minute keeps them out of it on a loaded cluster too, and costs 300 files only five
hand-overs a second. The price is that a file taking 300 MB/s leaves 18 GB on each trio, and one at the mean rate, 7 MB/s, about six chunks.

## A slow lease in a wide file

At first the ten intervals applied to any lease that had finished no chunk. But no trim passes an open lease, so one quiet writer on a low lease held back
retention for the whole file. In the simulator, with one lease taking 20 kB/s and a lower one 10 bytes a second, a limit by size was overshot by 727 s of appends.

A lease now gets the longer life only while no chunk has been finished in its range *or above it*, and the overshoot in that run is 147 s. Rotating every concurrent
lease each minute would do as well there. It wasn't built, since a quiet file with a minimum width of 16 would then make 16 short chunks a minute, for nobody's benefit.
