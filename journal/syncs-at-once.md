# How many syncs a disk gets at once

## The problem

The ladder broke abruptly: a p99 of 25 ms at one step, and hundreds at the next, while the disk still had a fifth to give. [The window](floods.md) limited bytes, to 40 ms' worth,
which never binds while appends take under 50 ms. So each of six servers had up to 64 syncs in the kernel's queue.

A replica has one group at the disk at a time. An append that just misses a group waits for that to get through the queue, and then goes through the queue itself. Had the
group been waiting in memory, the append would have joined it.

## What a sync costs

fio, lengthening new files with a sync after every write, in MB/s. One run each.

| Writes | Xeon | With `fallocate` | EPYC | With `fallocate` |
|---|---|---|---|---|
| 64 KiB, to 200 files | 769 | 866 | 776 | 1,063 |
| 256 KiB, to 200 files | 1,485 | 1,789 | 1,853 | 1,801 |
| 1 MiB, to 200 files | 2,338 | | 2,484 | |
| 4 MiB, to 8 files: the ceiling's | 1,213 | | 1,475 | |

On both, a sync costs about 55 µs, or as much as 150 KB. orchard's groups are some 300 KB, so a third of the disk goes on syncs. That is the gap to fio which we had
guessed at. Its 3,000 writers have 140 MB outstanding on 300 files, so no schedule could make the groups much larger. Only a shared log could.

## What was tried

The switches are in commit fde0f74. The ladder's p99 in ms at 410 MB/s, in three alternating runs on a Xeon VM that had other work:

| Syncs at once, for each server | p99 | p50 |
|---|---|---|
| 64, as before | 169, 402, 463 | 69 to 146 |
| A window of 4 ms and 1 MiB | 70, 161, 420 | 19 to 94 |
| 6 | 66, 139, 169 | 21 to 34 |
| 3 | 83, 84, 233 | 38 to 41 |
| 6, with files preallocated | 47, 49, 132 | 15 to 39 |

And on an EPYC VM whose host was busy, with a draft of the rule below on top of each number:

| | p99 at 400 MB/s | At 460 | orchard, MB/s | Its CPU, s/GB |
|---|---|---|---|---|
| 64 | 60, 1,627, 1,632 | 25, 1,545, 1,678 | 408 to 502 | 18.7 to 21.8 |
| 6 | 40, 98, 1,450 | 84, 261, 336 | 433 to 486 | 12.7 to 17.1 |
| 3 | 63, 223, 223 | 158, 256, 966 | 436 to 493 | 10.2 to 11.7 |
| 6, preallocated | 37, 95, 225 | 60, 156, 353 | 431 to 510 | 11.1 to 13.6 |
| 6, and the journal below 112 KiB | 106, 247, 287 | 146, 549, 1,103 | 424 to 475 | 11.8 to 17.3 |

No single figure here means much. But few syncs won nearly every pair, at the same throughput, and saved a third of the CPU, which we put down to threads sleeping and waking in the block layer.
That saving did not show in [the full sitting](performance-until-0.1.0.md), whose longer runs meet the disk's throttle.

- **A fixed number doesn't suit a slow disk.** With the draft, which came to about eight there, orchard on the model of 5 ms a sync fell from 194 and 206 MB/s to 186 and 190, under the 80% that it must reach.
- **The draft** added twice the syncs that the disk seemed to work on side by side, from its quickest sync in the last seconds. Under a steady load even the quickest has queued, so that feeds on itself.
- **Preallocation** was better in most pairs again, and by less than the spread again. It would hold gigabytes for a thousand open replicas, to be given back after every seal and crash. Dropped.

## The choice

Three syncs, and one more for each 250 µs of the disk's quickest, which is remembered for minutes. That is four to six on these disks, and 23 on the slow one, where orchard made 205 MB/s against 203.
`large/ladder.toml`, with its 3,000 separate clients, went from a p99 of 186 ms at 350 MB/s to 25, in single runs.

- A replica's first group doesn't count against this. A test showed that new replicas had stopped sharing their directory's sync, and a failover makes hundreds.
  At first they only skipped the limit and still counted, and an independent reading showed that a stream of them could starve every older replica.
- **The price:** appends get a smaller share of a disk beside anything that isn't so polite. That [showed at once](failover-under-load.md#the-servers-return), beside a journal's replay.
  And a disk that turns slow for good takes minutes to be given more.

## One file alone

On hot, a group took nearly all that the 500 writers had outstanding, and the disk then waited while they were answered and sent more. Three alternating runs on the Xeon:

| A group with nobody in line behind it is at most | hot, MB/s | On the slow disk |
|---|---|---|
| The window | 605 to 656 | 104 and 105 |
| 2 MiB | 504 to 523 | |
| 4 MiB | 648 to 679 | 96 and 96 |
| **1 MiB for each sync that the disk may have at once** | 664 to 697 | 103 and 104 |

Strides of 1 MiB gained nothing, and cost hot a sixth more CPU.
