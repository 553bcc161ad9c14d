# The write path: a journal for small appends, and one write for large ones

## The problem

[The baseline](baseline.md) synced each chunk's own file. It took 18,700 small records a second, and its ladder ended at 200 MB/s
on a disk whose ceiling is about 500. The disk had bytes to spare, but not requests: it takes some 30,000 writes a second, and
a file's sync is two or three of them. With fio, a sync costs it about as much as 110 KB does. Three hundred files, most of them
cold, need a sync for almost every record.

## The choice

Whatever queues for a replica during one sync is a group. A group of 48 KiB or more is written once, and its own file is synced.
A smaller one is written to its file unsynced, and also to a journal, where one sync serves every replica on the disk. [One log for each disk](one-log.md) has since replaced that journal.

The threshold is fixed, but the split adapts. The busier the disk, the longer a sync takes, the larger the groups, and the less is
written twice: on the ladder the disk got 1.2 bytes for each byte of a replica, and on `hot` no more than the baseline's.

- **Checkpoints are spread** over the filling of the next segment, so that appends never queue behind 64 MiB.
- **Nothing is set aside.** Segments grow as they are used, are then used again, and are removed after 30 idle seconds.
- **A replay can't undo anything**, since it writes only to a file that exists under its lease's version. Tombstones were the
  other way, and a full disk couldn't have written one.
- **A primary keeps 32 batches in flight**, not 4. A record that is held back at the primary waits for two syncs.

## The candidates

All are in commit `6cd1b25d772a`, behind switches in the environment, and `6b3f47a37c5a` removes the losers. These figures are
from a draft of the first, on the baseline's kind of machine. **Each is one short run** (a range is two), so only large differences
mean anything. The ceiling was 565 to 749 MB/s in that sitting. The slow disk is the lab's model, 5 ms a sync and 120 MB/s for each
server, which allows 240 MB/s.

| Candidate | In flight | Ladder, p99 in ms at 250 / 325 / 400 / 475 MB/s | orchard MB/s | small /s | lone p50 ms | Slow disk MB/s |
|---|---|---|---|---|---|---|
| Sync each file (`K_T=0`) | 4 | 33 / 287 / 284 | 450 | 19,500 | 1.08 | **231** |
| The same, preallocated (`K_T=0 K_F=16`) | 32 | 24 / 219 / 569 | 479 | 35,800 | 0.95 | |
| Start all writeback, then sync all (`K_T=9999 K_R=1`) | 32 | 98 / 198 | 442 | 28,200 | 1.11 | 220 |
| Journal everything (`K_T=9999`) | 4 | 70 / 147 | 335 | 163,000 | 0.79 | 122 |
| Journal below 96 KiB | 1 | 19 / 50 / 68 / 105 | | 154,000 | | |
| Journal below 96 KiB | 4 | 23 / 26 / 38 / 380 | 707 | 204,000 | 0.70 | 217 |
| Journal below 96 KiB | 32 | 17 / 13-30 / 21-47 / 436-649 | 589 | 178,000 | | 217 |
| The same, preallocated | 32 | 13 / 22 / 35 / 452 | 548 | | | |
| Journal below 192 KiB | 32 | 22 / 33 / 73 / 385 | 635 | | | 215 |
| **Journal below 48 KiB** | **32** | 16 / 37 / 45 / 32 | 490 | | | 217 |

- **Journalling everything** halves whatever is bound by bytes, as the slow disk shows exactly.
- **Syncing in rounds** was meant to let files share the write of their inodes' block. It made no fewer requests that we could
  see, and everyone waits for the slowest file.
- **Preallocating** saved about a quarter of the requests when every file was synced. Beside the journal its gain was within the
  noise, and it would need the unused blocks given back after every seal and every crash.
- **The threshold** hardly matters between 48 and 96 KiB. The arithmetic says 110 KB, but that is in the disk's burst, after which
  bytes cost twice as much. So we took the one that writes least: 1.2 times the bytes, against 1.3 at 96 KiB and 1.5 at 192.
- **The slow disk's model flatters the baseline**, since syncs that wait together cost it no more than one. On a real spinning
  disk each file's sync is a seek, and a higher threshold should win. That wasn't measured.

`O_DIRECT` and recycled files were first measured with fio: three writers, each syncing every write, in writes a second.

| | Over old blocks | Lengthening the file | Into `fallocate`d blocks |
|---|---|---|---|
| 8 KiB, buffered / direct | 9,560 / 10,600 | 4,630 / 5,790 | 4,600 / 5,660 |
| 256 KiB, buffered / direct | 4,660 / 4,510 | 3,000 / 3,130 | 2,930 / 3,850 |

Old blocks are worth a factor of two, so the journal uses its files again, and writes zeros ahead of small bundles the first time.
Chunks can't count on a supply of deleted ones. `O_DIRECT` was [built later](#the-page-cache).

## Against the baseline

Three alternating runs, with the median first and the worst in brackets. This sitting's machine was slower and far less steady
than the last: `scripts/ceiling 16` gave 479, 381 and 590 MB/s, and the baseline itself once missed 200 MB/s. The candidate had
this write path, and none of the work on CPU and admission that came just before `9984760d99ee`.

| | Baseline | Journal below 48 KiB | With 4 MiB chunks |
|---|---|---|---|
| Ladder, p99 | 40 ms at 200 MB/s (302); 299 at 250 (447) | 63 ms at 350 MB/s (258; best 42) | 88 ms at 350 (172) |
| orchard, MB/s | 384 (377) | 414 (400) | 405 (382) |
| orchard, server CPU s/GB | 20.2 (26.4) | 17.7 (17.9) | 18.1 (19.1) |
| orchard, read-back MB/s | 3,540 (2,970) | 4,380 (3,800) | 4,900 (4,740) |
| hot, MB/s | 483 (446) | 450 (444) | 484, one run |
| small, records/s | 17,700 (17,300) | **141,000** (124,000) | |
| lone, p50 ms | 1.20 (1.22) | **0.83** (0.91) | |
| Slow disk, orchard MB/s | 218 (217) | 227 (222): 95% of it | |
| Slow disk, hot and small | | 93 MB/s of 120, and 64,000 records/s; one run each | |

    scripts/bench ladder --rate 350,425,500,575 --warmup 1 --seconds 2      # the baseline: 200,250,300
    scripts/bench orchard --warmup 1 --seconds 3
    scripts/bench hot --warmup 1 --seconds 2                                # and small, and lone
    cargo xtask bench slow-disk orchard --warmup 2 --seconds 3

## The page cache

**Long writes were dear.** A profile of orchard on a Xeon VM put a quarter of the servers' CPU in the first touch of new pages. The kernel takes a write of
megabytes in huge pages, and our reading is that those are the ones which a VM has given back to its host. fio agreed: 3.3 s/GB and 1,300 MB/s in writes
of 4 MiB, and 0.6 s/GB and 1,600 in writes of 512 KiB. So a long write is now cut into strides, and each is started on its way to the disk while the next
is copied. The switches are in commit d15fc21.

| hot, MB/s and s/GB | Xeon, Linux 7.3, busy, one run | EPYC, Linux 6.18, quiet, median (worst) of three |
|---|---|---|
| One write | 312, 9.5 | 576 (524), 4.0 |
| Strides of 512 KiB | 573, 4.3 | 521 (476), 4.1 |
| **And early writeback** | 608, 4.3 | 567 (556), 4.1 |

We nearly dropped the early writeback, which is the product's one `unsafe` call, for gaining little on the first machine. On the second it repays what the strides cost.

**Caching only one replica of three** (the same commit) saved 15% of the CPU on the Xeon and nothing that we could see on the EPYC, and no throughput on either. Reading
back fell from 6,600 to 2,700 MB/s, unless readers were taught which replica is cached. Dropped.

**`O_DIRECT`** is commit df34417, and the next removes it. Three alternating runs on the Xeon, which other work disturbed badly, so these are the best of each:

| | lone, p50 | small | orchard | Read back |
|---|---|---|---|---|
| **Buffered** | 0.58 ms | 253,000/s | 546 MB/s | 8,600 MB/s |
| The journal direct | 0.62 ms | 223,000/s | 512 MB/s | 8,400 MB/s |
| Chunks too | 0.59 ms | 219,000/s | 400 MB/s | 2,200 MB/s |

**A lone writer stalled for 27 to 94 ms now and then.** Its appends all went by the journal, so a checkpoint found 32 MB of its file unsynced, and wrote that in one go. A
replica now syncs its own file for each MiB, and the longest append in the same run was 4 ms.

## Small records are bound by the disk

No setting moved small much, in single runs on the Xeon: thresholds of 16, 48 and 128 KiB gave 205,000, 229,000 and 241,000 records a second, and batches that wait for 0, 32 and 256 KiB
238,000, 229,000 and 216,000. The disk was taking 1.2 GB/s throughout, 1.6 times the replicas' bytes. Segments of 512 MiB gave 266,000, but only by putting the second write off
until the run was over, so they weren't kept.

To do much better, cold files' records would have to stay in a shared log for good. That needs an index and a cleaner, and a replica would no longer be one plain file. It wasn't built.
[performance.md](performance-until-0.1.0.md) has where the targets stand, and [floods.md](floods.md) how the disk is shared out when it is saturated.

## What went wrong, and can the tests fail?

The simulator found one real bug, at seed 45 of its first 300. An append failed in the journal, a seal cut it off, and a later
checkpoint whose sync failed wrote it back, past the end of the sealed replica. A seal now syncs everything that the journal was
ever given for its replica, and not only what was confirmed.

The store's own tests found that a journal makes a nearly full disk full and not full by turns, so the last of a disk is now kept for
replicas; and that it held twice the files open that it was allowed.

Then eleven bugs were planted by hand. Eight were caught: skipping the sync of a bundle, of a new segment's name, of a checkpoint or
of a replay; retrying a failed sync; a replay that creates files, or ignores checksums; and cutting a replica under its old name with
no checkpoint. Three weren't: ignoring the salt, writing bundles after a failed one, and seed 45's own bug. Each now has a test in
`store/tests/store/journal.rs` that catches it.

## A hole that a replay leaves

If a file has been cut short, a replay writes beyond its end, and the length then hides the loss from audits. At first that was noted only in memory, so a
second start forgot it until a scrub. Not writing past the hole would be simplest, but throws away acknowledged frames that the other two replicas may have
rotten. So an empty file notes the hole, *before* the replay, since a crash in the middle would hide it too. That takes one more reading of the journal at a start
that has one, which we haven't timed. `a_hole_is_not_forgotten…` cuts a start off after each of its first hundred steps.
