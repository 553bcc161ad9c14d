# A sustained rate on flash

**Chosen:** a crowd's commit groups begin at least 2 ms apart and get no filler ahead, and a segment is cleaned as soon as an eighth of it is live, if most of the log is dead.
[A later entry](what-limits-the-sustained-rate.md) lengthens that interval on a busy disk, and traces why larger chunks do worse.

## The problem

At 100 MB/s each byte appended cost 4.7 bytes written, and the logs grew for three minutes. A first ladder, with chunks of 16 MiB, was overloaded at 200 MB/s with a p99 of 1.5 s, while the virtual disk took only 550 to 690 MB/s.
fio showed why: its rate over 5 s swung between 400 and 2,800 MB/s, and durable writes of 256 KiB made 381 MB/s. So the disk's slow spells bound the rate, and every needless byte counts.

## Where the bytes went

A group held about one record, and cost 7 kB besides. Half of the groups were short enough to be followed by 256 KiB of filler, which the next groups overwrote. Spacing groups out cut the servers' CPU by 13% by itself, and took the p50 from 2.8 to 4.6 ms.
It would only slow a few writers that each wait for an answer, so it applies only while 48 files are being appended to at once. The two changes were timed together, and gave 3.2 bytes at 150 MB/s before cleaning began.

## Why the logs can't be both small and written once

Under Zipf's law with 300 files, the live share of a segment is (ln(1/x) - 1 + x) / 6.28, where x is its age as a share of the time in which the quietest file fills a chunk.

| Cleaned when this much is live | x, which the log's size follows | Further bytes written for each byte appended |
|---|---|---|
| A sixteenth | 0.36 | 0.19 |
| An eighth | 0.21 | 0.38 |
| A quarter | 0.08 | 0.75 |

An eighth is the most that a target of 3.6 allows. A second head for quiet files would shrink the log about 2.7 times, but would split each group in two, which costs about as many bytes as it saves. That was only reasoned.
Cleaning also used to wait until a segment was a minute old, and stopped while appends were queueing. And a disk with 12 GB free kept only three files to recycle, where one round of cleaning frees about ten.

## Runs with chunks of 16 MiB

These are single runs of 20 or 25 s, on two VMs. In none had the log quite levelled off.

| MB/s | p50, ms | p99, ms | Bytes written | Servers' CPU, s/GB |
|---|---|---|---|---|
| 100 | 4.5 | 151 | 3.37 | 33 |
| 120 | 5.2 | 172 | 3.58 | 31 |
| 150, on the other VM | 5.7 | 88 | 3.20 | 25 |

The older code had a p99 of 10 to 45 ms at 100 MB/s on yet another VM, and **the two weren't run side by side, so a regression isn't ruled out.** BookKeeper, on the first VM, had 37 ms at 20 MB/s and 217 ms at 40.
The cores were 85% idle, and no function of ours took over 2% of the rest. The largest server peaked at 532 MiB, over the target of 512.

## A cold reader

A read now has the kernel fetch all of its extents in a segment at once. `disk/cold-file-fast-undrained` made 841 MB/s on an idle machine. On a busy one it made about 300 both before and after, so the change's own gain is unproven.

## Runs with chunks of 4 MiB

[Three ladders](performance-during-0.2.0.md#a-continuous-load) on a further VM all held 160 MB/s with level logs, and missed at 220. Beside them, another process made a durable write of 4 KiB every 10 ms.
Its writes that took over 20 ms added up to at most 54 ms in any 10 s at 160 MB/s, and to as much as 358 ms at 220, when the disk was taking 740 MB/s. So the disk itself stalls at that rate, though we haven't shown that this is all of the p99.
The p99 of 12 to 14 ms at 110 MB/s suggests that the runs above had slower VMs, but the larger chunks may be the cause instead. BookKeeper's three runs in this sitting were cut off by our own time limit, and gave no figures.

## The older code

These were alternating runs of commit `ca02ff3`, which the table calls "now", and 0.1.0. The roofline was 256 MB/s.

    scripts/bench sustained --chunk-size 32MiB --rate 100 --slo-ms 0 --warmup 90
    TALLYFS_SERVERS=OLD_BINARY scripts/bench sustained --chunk-size 32MiB --rate 100 --slo-ms 0 --warmup 65 --seconds 30

| At 100 MB/s | Now, over 60 s | 0.1.0, over 30 s | Target |
|---|---|---|---|
| p99, ms | 10, 45, 10 | 221, 24, 106 | 50 |
| p50, ms | 3.4, 3.8, 3.5 | 24, 3.8, 3.9 | |
| Bytes written for each byte appended | 4.7, 4.7, 4.7 | 4.1, 5.2, 5.2 | 3.6, **missed** |
| Bytes read for each | 0.4, 0.4, 0.4 | 0.9, 1.0, 1.1 | |
| The servers' CPU, s/GB | 37, 37, 37 | 31, 35, 34 | 15, **missed** |
| The largest server's memory, MiB | 503, 491, 491 | 280, 309, 284 | 512 |
| Bytes that the logs gained for each | **3.1, 3.3, 3.0** | -0.2, 0.0, 0.1 | Under 0.3 |

## What stays in the log, as of 0.2.0

**The store times reads to find out what kind of disk it has.** It pauses its other work for a moment, reads another file to move the head away, and reads a random block of the log twice. A first read within 2 ms counts for flash, and a slow one followed by a quick one counts against.
A disk is treated as spinning until four probes have shown otherwise, and is probed every 30 s from then on. The server logs each change.

**A segment stays** while its live extents average over 8 KiB and fill over a sixteenth of it. Only runs of short extents are kept in memory, in up to 56 MiB, and not even those while a burst saturates the disk. A segment that would stay is drained all the same in these cases:

| When | What is drained |
|---|---|
| Most of the log is dead | Each segment that removals have left no more than an eighth live, so that its file can be recycled |
| The log's dead bytes are over half of the disk's free space | The emptiest segment, with its neighbours. So a disk that is 70% full holds at most about 1.3 times its live bytes |
| They are over all of the free space | The same, and appends go no faster than space is freed |
| Appends have stopped for 3 s, and the log has at most four segments' worth | All of it |
| A replica with bytes in the segment has been removed, and an hour has passed or appends have stopped | That segment. Files with different retention that share a disk are therefore written twice, and never more often |
| The same, after the server has started | The segments that it found, other than those on the shelf |
