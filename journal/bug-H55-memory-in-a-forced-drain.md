# H55: A server whose log is full can take a little more than 512 MiB (open)

## How it showed

`disk/sustained-slow-many-files` was [restored](replaced-tests.md#the-tests-that-had-been-loosened-by-be4587b). It appends flat out to 300 files, with a log of only 512 MiB, so that every byte has to be drained.
These runs are of `9aaa8ef`, on 12 cores at a high priority, while the machine had a load average of 70 to 140. None had a failover or broke a rule of safety.

| `disk/sustained-` | MB/s | p99, s | Peak memory in MiB, of 512 allowed |
|---|---|---|---|
| `slow-few-files` | 62 | 1.7 | 277 |
| `slow-many-files` | 32 | 4.0 | **539**, and 484 and 482 in two more runs |
| `spinning-few-files` | 58 | 2.6 | 251 |
| `spinning-many-files` | 20, falling to 10 | 9.0 | 445 |

Four more runs of the second, at an ordinary priority, were slower and took 382 to 448 MiB. The scenarios set no limit on the rate, which is low with many files, as [it was known to be](one-log.md#when-to-drain).

## Cause

Much of it is memory that has been freed, and that the allocator has yet to return. With `MIMALLOC_PURGE_DELAY=0` a run took 314 MiB, beside one without that took 448.

## Fix

Shorter delays were tried, and hardly helped: 100 ms gave 465 and 462 MiB, and 250 ms gave 489 and 456, beside the 484 and 482 above. No delay at all would cost every busy server [a page fault for each buffer](growing-to-size.md), which is worse than this bug.

## Test

    TALLYFS_LAB_DIR=/dev/shm tallyfs-lab run testing/lab/scenarios/disk/sustained-slow-many-files.toml

The suite has no test that is expected to fail, since one run in seven missed the limit, and such a test must always fail. It runs `sustained-slow-few-files`, and judges its memory.

No deterministic test was built, because each that was considered would measure something else.

- The excess is memory that the allocator keeps for a time on the real clock, in the heaps of real threads. The simulator has one thread and its own clock, and its disks are in the same process's memory.
- A count of the bytes in use would be deterministic, but should pass: with no delay in the allocator the whole process took 314 MiB.
- A longer delay in the allocator, or a lower limit, would fail every time, but not for what a shipped server does. A fixed sequence of allocations would test the allocator, and no change to the server could make it pass.

## What is left

All of it. The shipped log is 1 TiB, so a drain is forced only when the index is full or the disk nearly so.

## Later runs

These were of `335fd04`, which has the second sync of [L33](bug-L33-two-damages-in-the-last-group.md), on an idle machine. One run of `disk/sustained-slow-many-files` took 684 MiB, which is far more than before, and hasn't been traced.
