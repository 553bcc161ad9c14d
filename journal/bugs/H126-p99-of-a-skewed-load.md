# H126: The scenario `wide/reshuffle` misses its p99, even before its reshuffle

## How it showed

The scenario offers 280 MB/s to 300 files of unequal popularity, on 48 disks of 40 MiB/s, and changes which files are popular at 10 s. It allows appends a p99 of 50 ms in three windows.
These are all of its recent runs. They were of release builds at a high priority, on a machine whose load average was 100 to 440. The last three had 12 cores, and the generator's timers were up to 25 ms late. Times are in milliseconds.

| Commit | From 7 to 10 s | From 12 to 15 s | From 15 to 20 s |
|---|---|---|---|
| `49f3cdf` | 66 | 92 | 63 |
| `8bb46953` | 73 | 67 | 82 |
| `8bb46953` | 69 | 73 | 79 |
| `8bb46953` | 65 | 72 | 81 |

No run had a failover, stored a record twice, or broke a rule of safety.

## Cause

The first window ends before the reshuffle, so the steady load is already too much for the limit. The busy machine isn't the whole cause, since the test below misses the limit in simulated time too.
The scenario [had missed it before](../placing-by-delay.md), and on an idle machine [250 MB/s already gave 49 ms](../widening.md). Since then a commit group takes a second sync, which is [H60](H60-a-second-sync-beside-scans.md).

| The test below, on seed 0 | p99, ms |
|---|---|
| As it is | 57, and 56 on seed 1 |
| With no cache, which rules out [H57](H57-small-records-p99.md) | 57 |
| With syncs of 1 ms, so that two take as long as one of the scenario's | 49 |
| At half of the rate | 38 |

So the second sync probably accounts for about 7 ms. The rest of the lab's excess wasn't traced.

## Fix

A second commit group began as soon as 256 KiB were waiting. On a disk of 40 MiB/s, its body then went ahead of the write that completed the first group, and later appends had to wait for a third.
A group now begins early only if it is full. With that and the rest of [the work on slow disks](../turns-on-a-spinning-disk.md), the test's p99 was 44 ms. The changes weren't timed apart, but most of the others act only where a sync takes 4 ms.

## Test

    cargo test --workspace --test slow_high_load steady_skewed_load

It is the scenario's first ten seconds in simulated time, with a quarter of its servers, files, writers and load, and the same limit.
It has no reshuffle, and no file that needs more than a disk, so a fix could pass it and still miss the scenario's limits.

## What is left

The bug is open again, and its test has its mark back. Once turns, guides and the balancer's changes had joined that fix, the test's p99 was 51.6 ms. We haven't found which of them costs the difference.
A later run had 56.5 ms, and H54's test 97 and 89. The lab's scenario itself hasn't been run again.
