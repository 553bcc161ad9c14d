# H55: A server whose log was full could take more than 512 MiB

## How it showed

`disk/sustained-slow-many-files` was [restored](../replaced-tests.md#the-tests-that-had-been-loosened-by-be4587b). It appends flat out to 300 files, with a log of only 512 MiB, so that every byte has to be drained, and it replaces every file each 5 s.
At `9aaa8ef` a server took 382 to 539 MiB in seven runs, of 512 allowed. At `335fd04` one run on an idle machine took 684, and at `49f3cdf` all six runs missed the limit, with 519 to 585.

## Cause

It was traced with an allocator that counted the bytes in use, and with a heap profile. At most 285 MiB were in use, while the process had 514. There were two causes.

1. **Requests to adopt a seal took about 90 MiB** whenever 300 leases ended together, since each had a task of hundreds of kilobytes. That is [H98](H98-requests-larger-than-their-charge.md).
   Without those, about 205 MiB are in use at the peak. The drain's segment is 64 of them, and most of the rest is the cache and the appends that are waiting.
2. **Each disk thread kept about 4 MiB of free pages in its own heap.** A disk thread gave those back only by exiting, after 2 s without work. But work goes round all the threads, so those that a burst had started never exited while the server was busy.
   In a run of 200 s, two servers with about 50 threads grew to 588 MiB, and one with 96 grew to 771, while none had more than 230 in use.

## Fix

H98 is fixed, and a disk thread now frees its heap's unused pages every 2 s, as a network thread already did (`collect_own_heap` in `tallyfs/src/commands/chunkserver.rs`).

These are the peaks in MiB. Each figure is one run, on four or more cores at a high priority, on a machine whose load average was 55 to 120. Those with a star were of release builds.

| | As written, 45 s | For 200 s | The servers' CPU in those 200 s |
|---|---|---|---|
| Before | 519 to 585 in six runs\*, and 514 | Not run | |
| With H98 fixed | 428 to 479 in eight runs\*, and 474 | 604\*, 771 | 150 s |
| **As chosen** | 359 to 377 in six runs | 411, 405 | 152 and 157 s |
| A disk thread frees its pages after every task | | 370 | 157 s |
| The same, with a delay of 100 ms in the allocator | | 304 | 172 s |
| No freeing, and `MIMALLOC_PURGE_DELAY=0` | 310 | 393 | 167 s |
| No freeing, and `MIMALLOC_PURGE_DELAY=10` | | 527 | 168 s |
| No freeing, and `MIMALLOC_ARENA_PURGE_IMMEDIATE_SIZE=4096` | | 410 | 164 s |

Delays of 100 and 250 ms alone had been tried earlier, and hardly helped. Nor did having the allocator collect more often or reclaim pages across threads, which gave 548 MiB in 200 s.

## Test

    cargo test --workspace --test e2e heavy::sustained_slow_many_files

The suite now runs the scenario and judges its memory. As written it can pass with H98's fix alone, so the second cause shows only with `duration_s = 200`, which the suite doesn't run.

## Cost

The scenario takes 27 to 29 MB/s, as it did before. A busy server may fault in some pages again that it has freed, but [that didn't show on fast disks](#review). No format changed.

## What is left

Nothing is known to be.

## Review

An independent review read the fix, and changed nothing. The fix has no `unsafe` code. Only the `chunkserver` command sets the hook, so the Python extension, the simulator and programs that use the library never call the allocator through it.

- **The suite's test passed in all three runs**, at a low priority and a load average of 150 to 250, with 348, 360 and 362 MiB of the 512 allowed. The servers were a debug build that also counted its allocations. Their disks held at most 2.7 GiB, against 1.7 for `sustained_slow_few_files`.
- **The growth of small allocations, from 13 to about 40 MiB in 200 s, is no leak.** In a run of 420 s they stayed between 34 and 40 MiB from 180 s on. A heap profile of one server had 70,826 live allocations at 185 s, and 69,399 at 410 s.
  The largest holder of small ones is the state of each lease and its tasks, which was 23 MiB and then 22. The scenario starts 60 leases a second, and a lease is kept until it has been idle for a minute.
  That run peaked at 444 MiB. It missed the limit on failovers, with 10, which the suite doesn't judge. One of its servers ran under the profiler, at a load average of up to 250, and the failovers weren't traced.
- **Its cost on fast disks is within the noise.** One debug build took 150 MB/s for 14 s, with its disks in memory, twice with the hook and twice without. The servers used 48.3 and 48.9 s of CPU with it, and 48.2 and 48.1 without. The p99 was 9.8 and 10.3 ms, against 9.1 and 11.1.

## The same scenario with the drain from memory

One run on a very busy machine left 212 appends unacknowledged for over 10 s. These single runs followed, at a load average of 30 to 60, several at once, and all passed. The last four had unoptimized chunkservers.

| Build | MB/s from 15 to 45 s | Worst append, s |
|---|---|---|
| 0.1.0 | 25 | 7.5 |
| The build that had failed | 26 | 8.7 |
| With the eased forced drain | 23 | 10.0 |
| That, never writing once | 20 | 7.2 |
| That, with runs only for short extents too, as in 0.1.0 | 21 | 8.4 |
| Writing once, with no shelf and no drain forced by the log's size | 52 | 4.6 |

So the old drain is no cure. In 0.1.0 too, a generation of files took about 10 s to remove, where the scenario means 5, so segments were still wholly live when the log's limit forced them to be drained, at 3 to 4 s each.
Why the removals lag wasn't traced, and neither was the fall from [90 MB/s](../one-log.md).

## Past the limit again, with the drain from memory

CI once had 521 MiB. An allocator that counted showed no leak: at most 305 MiB were in use, of which the runs may be 224. The rest was freed memory that had not gone back yet.
The allocator held 90 to 170 MiB, and the buffers for direct writes up to 60, since each grows to the longest write that it has carried in 4 s. The program's own pages are 22.

A server now compares its resident memory with the sum of its stores' limits, which is 352 MiB for up to four disks, every 250 ms. While it is past that, the allocator returns pages as soon as they are freed, and idle buffers are unmapped (`tallyfs/src/spare_memory.rs`).
Doing so always would cost a tenth more CPU, as the table above shows. Smaller runs would cost a spinning disk more seeks.

| On a machine with a load average of about 110 | Peak, MiB | MB/s | Servers' CPU, s |
|---|---|---|---|
| Before, two runs beside the next two | 388, 448 | 23, 25 | 27, 29 |
| **After** | 350, 363 | 24, 25 | 28, 31 |
| Before, six other runs | 369 to 489 | | |

Tried and dropped: these disks are flash, whose runs take a quarter of the memory, but a flood can keep the probe from showing that for 20 to 60 s. Letting the probe wait 300 ms for a quiet drive, in place of 25, made no difference side by side: both took about 7 s.

## Overflow threads that slept on their heaps

`a_server_that_falls_idle_gives_back_the_memory_that_it_needed` failed once in CI. It allows 4 MiB more than a fresh server has. A thread collects its heap only as it parks, and the overflow threads never wake once their tasks have moved back.
So the blocks that other threads freed afterwards stayed in those heaps. The server now wakes them every 4 s, for 150 s after they were last used.

Fifteen unoptimized servers of each kind ran the test's load side by side, on four busy cores. After 20 s they kept 0.9 to 5.8 MiB without the fix, which put four over the limit, and 0.9 to 2.1 MiB with it.
