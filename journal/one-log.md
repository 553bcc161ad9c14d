# One log for each disk

**Chosen.** All of a disk's appends go into one log, as direct, durable writes of commit groups. The log holds only bytes. Which replicas exist, and at what version, stays in the names of their files, and a
replica is its file with the log's extents laid over it. A segment is drained into those files once it is a minute old and the disk has time, or when the index or free space demands it.
[chunk-format.md](../docs/reference/chunk-format.md#the-log) has the format, [disk-queue.md](disk-queue.md) says how the disk is shared, and [performance.md](../docs/performance.md) has the figures.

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
and read once, and slow disks took 29 to 55 MB/s where the old store took 91 to 109. So the limit on bytes is 1 TiB, and what forces a drain is the index: 4 million extents, which the drain then takes from the segments with the shortest runs.
Data that retention removes before it is drained is written once.

**What this leaves.** A load above about a third of a disk's bandwidth, which is never removed and never lets up, fills the index after some 350 GB if it is spread over hundreds of files. From then on the disk takes a third of its bandwidth, which is less than the old store did.
The cure would be to write long runs straight to their files while the log is full, which the overlay allows. We haven't built it.

## The prices

- **Cold reads.** Bytes that haven't been drained cost a read for each extent. Reading back 1 KiB records at once after writing them fell from 3,200 MB/s, out of the page cache, to 460. Mixed records fell from 5,200 to about 2,200.
- **Scrubs are real reads now.** The old store verified recent replicas in the page cache. A small cluster scrubs at 250 MB/s, which took a third of each slow disk until the queue had scrubs give way.
- **The index.** With 35,000 replicas, 16,100 segments and 4 million extents, the store opens in 2.8 to 3.0 s and takes 230 MiB, on a busy machine with a fast disk. A spinning disk would take far longer, and `--log-size` bounds that.
- **A seal trusts the digest** of what this process appended in the last 30 s. The old store verified those bytes too, but in the page cache, so it learned no more about the disk.
- **Size.** The store didn't shrink. The overlay is small, but recovery, the drain and their rare cases take what the journal's replays did.

## Wrong guesses, and what the checks found

- We expected a segment that is used again to be harmless, since frames verify only in their own place. But a torn group exposes the segment's earlier bytes to a reader of the new replica, who may be another tenant. A start now keeps only frames that verify in the last two groups.
- `fallocate` ahead of the log is nearly free on ext4. On tmpfs it gathers every page while holding the file's lock, and p99 under steady load was about 50 ms in two runs of three. Without it, four runs gave 15 to 22.
- The first version had some thirty faults, none of which lost a record in a run on real processes. The store's tests of random crashes found ten, the simulator eleven, a hostile reading ten, and a reading of the changed tests two.
  The worst were a cut that let go of its extents before it was durable, a start that trusted an unsynced cut, and an unreadable table after a torn one, which made a replica say that it had no next frame (S10).
