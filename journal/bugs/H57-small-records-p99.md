# H57: Small records on slow disks have twice the p99 that they had

## How it showed

`placement/one-slow-small-records` appends 30,000 records of 1 KiB a second to twelve disks whose syncs take 2 ms, and then slows one disk. It allows a p99 of 25 ms, which was 1.3 times the healthy 19 to 20 ms when it was set.
In three runs of `9aaa8ef`, the p99 was 43 to 46 ms before the fault, and 46 to 47 after it. So the slow disk is left as it should be, and it is the healthy figure that has changed.
The runs were on 12 cores at a high priority, while the machine had a load average near 90. The generator kept up, with timers up to 22 ms late.

## Cause

The fix for [H6](H06-small-records-on-spinning-disks.md) drains small records from memory within seconds, and appends wait behind those writes and syncs. With `cache_mib = 0`, which switches that off, the limit is met.
The busy machine isn't the cause, since a lighter load misses the limit too.

| p99 after the fault, in ms | A quarter of the rate | Half |
|---|---|---|
| As shipped | 31, 31, 30 | 36, 36 |
| With no cache | 15, 14 | 16 |

## Fix

The runs were drained back to back, for up to a second in every three, so an append met one at each of its steps. Now the store drains one run, and then leaves the disk to appends for three times as long (`upkeep/drain_runs.rs`).
That came with [the drain from memory](../steady-state.md), and wasn't timed alone.

## Test

    cargo test --workspace --test cluster small_records_stay_within

It puts half of the scenario's load on each server in simulated time, with the same limit, and now passes. Its p99 was 54 ms, and was 10 to 11 ms on four seeds with the cache switched off by hand.
The suite also runs the scenario at half of its rate, for safety.

## Cost

A short run waits until it is 3 s old. The drain's share of the disk is still a quarter.

## What is left

The lab's scenario still missed its limit of 25 ms, with 33, in one run on a host that was short of CPU.
