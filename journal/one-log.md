# One log for each disk

**Chosen.** All of a disk's appends go into one log, as direct, durable writes of commit groups. The log holds only bytes. Which replicas exist, and at what version, stays in the names of their files, and a
replica is its file with the log's extents laid over it. A segment is drained into those files once it is a minute old and the disk has time, or when the index or free space demands it.
[chunk-format.md](../crates/store/README.md#the-log) has the format, [disk-queue.md](disk-queue.md) says how the disk is shared, and [performance.md](performance-until-0.1.0.md) has the figures.

## The problem

Each batch of each file cost its own write, sync and change of thread, unless it was small enough for the [journal](write-path.md). Flat out, six servers reached half of what their disk could write. On a spinning disk
with 300 open files they took 13 MB/s of 126, since every sync was a seek. A prototype with one log for each disk doubled the rate within the p99 limit, but had no seals, removals, recovery or bad sectors.

## Where seals and removals are recorded

**As records in the log.** This is the usual design, and we weighed it on paper only. A tombstone has to outlive every older segment that has bytes of its replica, which ties the order in which segments may be freed.
A full disk needs room in the log before anything can be deleted. And a bad sector in the log could hide that a replica exists, or bring back one that was cut.

**In the names of files,** as [before](replica-files.md). A removal is an unlink, and a seal is a change of length and a rename, so the steps that make a crash harmless stayed as they were. We chose this. Its price is that a replica's
first append waits for a directory sync. A busy lease therefore has its next chunk's file created ahead.

**An overlay, and not a prefix.** The first design had a replica be a drained prefix followed by extents, which needs a durable mark of how far each drain has got. If extents simply take precedence, a torn drain does no harm, segments can be
drained in any order, and a seal needs no drain at all. Only a copy has to be told apart from the replica that it replaces, which is what `.partial` in a name is for.

**An index file, and not a footer.** A segment's file grows as it is used, so that 1,000 lightly used servers don't each take 64 MiB. A footer would then have no fixed place.

**Each group's table repeats the one before.** That costs 28 bytes for each extent, and means that a rotten or unreadable table in mid-log loses nothing. The last table of an open segment has no copy. An independent check flipped a bit there on all three
disks, and lost that group's records in silence. That is three faults where the promise is two, and the journal had the same weakness.

## When to drain

Commit `a4847b2` has the three policies behind switches. These are three rounds on a quiet machine, with six servers on one fast disk, in bursts of two seconds.

| | Flat out, MB/s | p99 at 500 MB/s, ms |
|---|---|---|
| Always: as soon as a segment closes, unless appends are queueing | 755, 844, 654 | 208, 104, 120 |
| **Lazily: after a minute** | **1,016, 935, 711** | **24, 23, 66** |

Those bursts end before the lazy drain begins. So they show what a burst gains, and the first row is nearer to what a load costs that lasts for minutes and is never removed.

*Never draining long runs* differs from the lazy policy only in what an idle disk does, and we didn't measure it apart. What we took from it is that **the log's size forces nothing**. With a log of 512 MiB and three times that much data kept, every byte is written twice
and read once. Slow disks then take [61 to 63 MB/s](#on-shared-vms) to four files, where the old store took 109. With the first queue they took 55, and 29 to 300 files, where the old store took 91. We haven't measured 300 files again. So the limit on bytes is 1 TiB, and what forces a drain is the index: 4 million extents, which the drain then takes from the segments with the shortest runs.
Data that retention removes before it is drained is written once.

**What this leaves.** A load above about a third of a disk's bandwidth, which is never removed and never lets up, fills the index after some 350 GB if it is spread over hundreds of files. From then on the disk takes a third of its bandwidth, which is less than the old store did.
The cure would be to write long runs straight to their files while the log is full, which the overlay allows. We haven't built it.

## The prices

- **Cold reads.** Bytes that haven't been drained cost a read for each extent. Reading back 1 KiB records at once after writing them fell from 3,200 MB/s, out of the page cache, to 460. Mixed records fell from 5,200 to about 2,200.
- **Scrubs are real reads now.** The old store verified recent replicas in the page cache. A small cluster scrubs at 250 MB/s, which took a third of each slow disk until the queue had scrubs give way.
- **The index.** With 35,000 replicas, 16,100 segments and 4 million extents, the store opens in 2.8 to 3.0 s and takes 230 MiB, on a busy machine with a fast disk. A spinning disk would take far longer, and `--log-size` bounds that.
- **A seal trusts the digest** of what this process appended in the last 30 s. The old store verified those bytes too, but in the page cache, so it learned no more about the disk.
- **Size.** The store didn't shrink. The overlay is small, but recovery, the drain and their rare cases take what the journal's replays did.

## On shared VMs

These are three runs of each of ten scenarios in `testing/lab/scenarios/disk`, at `b381ec8`. Each run had a VM of eight cores to itself, on a host with other tenants, and used the lab's modelled disks over tmpfs. Every history was clean.
The old store's figures (`15503e8`) are **single runs on another machine, which was busy**, so only large differences mean anything. A figure in bold misses its scenario's limit.

| Scenario | Measure | Limit | The log | The old store |
|---|---|---|---|---|
| `scans-beside-appends` | p99 of appends during the scans, ms | 50 | 41, **54**, **54** | **9,762** |
| | Scans, MB/s | At least 332 | **329**, 346, 347 | 607 |
| | Longest append, ms | 1,000 | 73, 70, 69 | **11,747** |
| `repair-beside-appends` | p99 in the repair's first 5 s, ms | 50 | **62**, **60**, 45 | **155** |
| | p99 after that, ms | 50 | **52**, 46, 42 | **120** |
| | Repair, s | 11.5 | **14.1**, **12.6**, **14.5** | **13.9** |
| | Longest append, ms | 1,000 | 133, 181, 147 | **1,005** |
| `cold-file-spinning-drained` | Scan of the large file, MB/s | At least 88 | **76**, **73**, **72** | **66** |
| | Scans of the small files, MB/s | | 56, 58, 55 | 49 |
| | Appends, MB/s | | 79, 85, 66 | 20 |
| `space-after-removal` | Space used, % of what is kept | 125 | 100, 100, 100 | 100 |
| `memory-with-small-records` | Peak memory, MiB | 512 | 284, 414, 267 | 143 |
| | Appends, MB/s. The generator was a limit in the log's runs | | 40, 50, 47 | 5 |
| `forced-drain` | Appends, MB/s | | 63, 62, 61 | It has no drain |
| | p99, ms | | 1,684, 1,751, 1,552 | |
| `sustained-slow-few-files` | Appends, MB/s | | 103, 101, 102 | 109 |
| | p99, ms | | 514, 495, 501 | 409 |
| `sustained-slow-many-files` | Appends, MB/s | | 89, 86, 91 | 91 |
| | p99, ms | | 1,156, 1,188, 1,160 | 645 |
| `sustained-spinning-few-files` | Appends, MB/s | | 94, 94, 93 | 85 |
| | p99, ms | | 540, 531, 596 | 537 |
| `sustained-spinning-many-files` | Appends, MB/s | | 70, 74, 75 | 13 |
| | p99, ms | | 1,566, 1,316, 1,509 | 5,095 |

The log takes over five times as much when a spinning disk has many files, and scans no longer stall appends. On slow disks that don't seek it gains nothing, and its p99 under overload is higher. It also uses more memory.
The scans, the repair and the cold file each missed a limit in every run. [H38](bugs/H38-repair-and-scans-beside-appends.md) has later figures for the first two.

`forced-drain` is now `sustained-slow-few-files` again, and the four that this table calls `sustained-*` are now `undrained-*` ([why](replaced-tests.md#the-tests-that-had-been-loosened-by-be4587b)).
Those four were cut from 130 s to 25 s for these runs, so they end before any segment is a minute old. The disks allow 126 MB/s. The servers' peak memory in them was 199 to 380 MiB, and none had a failover.

## Wrong guesses, and what the checks found

- We expected a segment that is used again to be harmless, since frames verify only in their own place. But a torn group exposes the segment's earlier bytes to a reader of the new replica, who may be another tenant. A start now keeps only frames that verify in the last two groups.
- `fallocate` ahead of the log is nearly free on ext4. On tmpfs it gathers every page while holding the file's lock, and p99 under steady load was about 50 ms in two runs of three. Without it, four runs gave 15 to 22.
- The first version had some thirty faults, none of which lost a record in a run on real processes. The store's tests of random crashes found ten, the simulator eleven, a hostile reading ten, and a reading of the changed tests two.
  The worst were a cut that let go of its extents before it was durable, a start that trusted an unsynced cut, and an unreadable table after a torn one, which made a replica say that it had no next frame (S10).

## What 112,960 seeds found

Six failed at `b381ec8`, for four reasons.

- **A reader got a record twice** (seed 2368613). Two replicas of the first copy were rotten, and the third answered with no bytes, since a bad sector hid its extent. Such a read now fails. A read that begins inside a hidden stretch can still look like damage.
- **A chunk stayed unreadable** (2058020), since its only sound replica had looked short, and repair believed the listing. A chunk with no good holder now has every excess replica verified. `an_excess_replica_in_an_unreadable_log_is_taken_back…` scripts those faults on full disks, where no copy can save the chunk, and fails without the change.
- **A starved leader never found a successor** (2310326, 2902217, 3108295), since it read the replies to its heartbeats too late. That fault is older than the log.
- **A starved server never discards a stale replica** (3106207), probably because an audit discards only after a whole batch, and the server goes missing first. It costs only space, and **it still fails**.

## When the log is drained, as of 0.2.0

**While 48 or more files are being appended to at once,** a disk's commit groups begin at least 2 ms apart, unless 512 KiB are waiting. Fewer and longer groups take less of the drive and of the CPU.

**A failed write** ends its segment, and closes each replica that had frames in the group (S6). Groups share no sector, so it can't harm one that was confirmed.

**The drain** takes a closed segment once it is a minute old and appends aren't queueing, or once appends have stopped for 3 s, but not while a replica is being sealed. It takes one at once, and holds appends to its own pace, if the log is over `--log-size` (1 TiB) or 4 million extents,
or has more dead bytes than the disk has free. A segment whose replicas have all been removed is freed without a drain. If a write to a closed replica's file fails, the replica is copied into a new file. The reserve has room for a segment while the log holds that much, so that a full disk can drain.
A full disk keeps that room until a drain would free a segment's worth of removed replicas, or after 30 s an eighth of the log, since another program could take it meanwhile.

**A full disk compacts its log** before it gives that room up, which needs no new block. It writes a segment's live frames over the reserve, as one commit group and its filler, and syncs it. It renames the reserve to a segment of the same number, with a salt that is
greater by at most 65,536, and syncs both directories. Once no reader has the old file, that is renamed to be the next reserve. A start that finds both segments keeps the older, and makes the newer the reserve.
A frame that fails to verify is copied as it is if a second read gives the same bytes. A segment that has a bad sector under a live frame is passed over, and the disk doesn't give up its reserve for that one.

**Most bytes are drained from memory,** since a spinning disk would pay a seek to read each extent. Each replica's last extents are its *run*, and a disk keeps up to 224 MiB of runs, from which it also serves readers.
When that memory is 13/16 full, the runs with the greatest product of size and age are written to their files, past the page cache and in turns of about 40 ms. Up to 16 files then share a sync.
Where a sync takes 4 ms or more, those turns alternate with commit groups, and both are three times as long while appends are queueing.
A run is also written once it is a minute old, when appends stop, or after 3 s if it has 32 extents that average 8 KiB or less. If a burst overflows the memory, the longest run is dropped, and is later drained with its segments.
Once the log is at half of `--log-size`, appends wait for memory instead.

The drain passes over a replica that is being sealed, replaced or removed. It verifies the frames that it copies. If they fail, they stay in the log and the replica is listed as damaged, and they are copied
as they are only if it is still listed at the next try. A segment that is left with live bytes is tried again after 10 s. That rest too doubles, until it is ten times as long as a try.

**Seals that wait together share one pass over the log,** in its own order. After a restart, reading each open replica by itself would cost a spinning disk a seek for every extent.
