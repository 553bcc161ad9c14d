# H57: Small records on slow disks have twice the p99 that they had (open)

## How it showed

`placement/one-slow-small-records` appends 30,000 records of 1 KiB a second to twelve disks whose syncs take 2 ms, and then slows one disk. It allows a p99 of 25 ms, which was 1.3 times the healthy 19 to 20 ms when it was set.
In three runs of `9aaa8ef`, the p99 was 43 to 46 ms before the fault, and 46 to 47 after it. So the slow disk is left as it should be, and it is the healthy figure that has changed.
The runs were on 12 cores at a high priority, while the machine had a load average near 90. The generator kept up, with timers up to 22 ms late.

## Cause

It wasn't traced, and the busy machine may be a part of it. The likely cause is the fix for [H6](bug-H06-small-records-on-spinning-disks.md), which drains small records within seconds: the disks wrote 3.3 times the three copies' bytes, and were busy for three quarters of the run.

## Fix

None was tried. Nothing is lost, and no promise gives this figure.

## Test

    tallyfs-lab run testing/lab/scenarios/placement/one-slow-small-records.toml

The suite has no test that is expected to fail. It builds the servers without full optimisation, so there this limit would be missed whether or not the bug was fixed.

## What is left

All of it.
