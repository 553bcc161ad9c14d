# H54: After a server is lost at high load, appends' p99 can pass 50 ms (open)

## How it showed

`placement/kill-busiest` and `pause-busiest` were [restored](../replaced-tests.md#the-tests-that-had-been-loosened-by-be4587b). They offer 105 MB/s to twelve disks of 60 MiB/s, and then take the busiest file's primary away.
These runs are of `9aaa8ef`, on 12 cores at a high priority, while the machine had a load average of 87 to 139. The generator kept up. Times are in milliseconds.

| | Limit | `kill-busiest` | `pause-busiest` |
|---|---|---|---|
| p99 before the fault | | 27, 33, 29 | 28, 30, 28 |
| The longest append | 100, and 300 | 88, 78, 90 | 279, 255, 268 |
| p99 of the second that begins 1 s after the fault | 50 | 43, 43, **50.1** | **59**, **52**, 46 |
| p99 from then to the end | 50 | 44, 41, 48 | **51**, **51**, 45 |

When they were first written, that p99 was 64 to 75 ms.

## Cause

It wasn't traced. The other eleven disks take the lost server's load, and also the copies of the chunks that it had open.

## Fix

None was tried. Nothing is lost, and no promise gives this figure.

## Test

    tallyfs-lab run testing/lab/scenarios/placement/pause-busiest.toml

The suite runs both scenarios for safety. The client's `appends_are_within_their_p99_a_second_after_the_busiest_primary_pauses`, in `slow_high_load.rs`, is expected to fail.
It is `pause-busiest` in simulated time, with the same cluster, load and limits on p99. It takes about 30 s and 7 GB of memory. These are its p99s in milliseconds, on seeds 0 and 1.

| | From 4 to 7.5 s | From 9 to 10 s | From 9 to 14 s |
|---|---|---|---|
| With the pause at 8 s | 49, 44 | **106**, **107** | **101**, **116** |
| With no pause | 49, 44 | 41, 42 | 43, 46 |

So it is the pause that breaks the limit. The simulated cluster is slower than the lab's, both before the fault and after it, probably because its syncs don't share a flush. A fix could therefore satisfy the lab and still fail this test.
A copy at a sixteenth of the size was tried and dropped: its disks were overloaded before the fault, probably because each commit group's fixed cost doesn't shrink with the records.

## Cost

None, since nothing was changed.

## What is left

All of it.

## Later runs

These were of `335fd04`, which has the second sync of [L33](L33-two-damages-in-the-last-group.md), on an idle machine. One run of `kill-busiest` had a p99 of 129 ms and a longest append of 159 ms, against limits of 50 and 100. One of `pause-busiest` had a p99 of 95 ms.

Since a commit group [begins early only if it is full](H126-p99-of-a-skewed-load.md#fix), the simulated test has 41 ms before the pause, and 88 and 90 after it.

A trace has since shown that the copies of the open chunks are most of the cause. [Rationing them](../turns-by-deadline.md#copies-on-a-disk-that-takes-no-turns) helps in three seeds of four, and meets the limit in none.
