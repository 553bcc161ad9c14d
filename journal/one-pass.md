# One pass over a group, and what a growing log costs

**Chosen:** one pass gives a commit group's parity and its sectors' checksums, and only a drive gets a gathered copy. That saves a quarter of the disk threads' CPU. A group in a growing log still takes two writes.

## The problem

The disk threads took 39% of the chunkservers' CPU on tmpfs. They went over each byte three times before the kernel did, and the first pass waited for memory, since another core had received the bytes.

## The pass

A small program timed each way on a Xeon at 2.1 GHz, in pieces of 128 KiB. These are two runs, in ms for each GB.

| Way | From memory | From the L3 cache |
|---|---|---|
| Parity, checksums and gathering, one after another | 354, 333 | 227, 235 |
| Without the gathering | 268, 291 | 129, 140 |
| Both sums for each sector in turn, with the library's CRC | 219, 210 | 123, 122 |
| That, fetching 4 KiB ahead | 164, 141 | 141, 153 |
| The CRC instruction on several sectors at once | 232, 251 | 106, 105 |
| **That, fetching ahead** | **124, 132** | **83, 76** |

The instruction takes 8 bytes a cycle, which is about 50 ms. Other processors get the third row.

## The store alone

One real store took 400 MB/s of records of 1 to 256 KiB on tmpfs, to 150 files, in chunks of 4 MiB. Old and new ran side by side. The new build also wakes the disk thread that slept last, and decodes a recycled file's checksums by the block. Those weren't timed apart.

| The disk threads' CPU, ms for each GB written | Before | After |
|---|---|---|
| Recycled segments | 887, 981, 974 | 682, 737, 713 |
| A growing log | 1,059 | 884 |

Half of what is left is tmpfs's copy and its handling of each page. On a mount with `huge=within_size`, one run took 484 against 758 in a growing log, and 525 against 617 in a recycled one.
No drive has that cost, so the store does nothing about it. A file for each replica didn't show in these profiles, so replicas still have them.

Two later changes weren't timed. Freeing a segment whose replicas had all been deleted used to record every replica's length first. And the search for unused files, which was 1.4% of a server's profile, ran at every piece of news.

## A growing log can't have one write

After one write over zeros, a power cut that missed some sectors leaves the same bytes as a finished write whose sectors later turned to zeros. [A start has to tell those apart](bugs/L33-two-damages-in-the-last-group.md), so either something is written after the group, or filler is written before it.
Filler doubles the bytes, and the limit on flash is 5% more. Acknowledging after the first write would bring L33 back for the last group before a power cut.

It also matters less than we thought. On VMs with the main job's sizes, an append waited 1.0 ms for its group and 1.5 for the group's 1.9 writes, of the 10.5 to 12.8 that its primary took.

## Bytes on flash

A group costs about 7 kB for its tables, parity and padding, and 8 more for filler if it takes two writes. At 100 MB/s a growing log on a virtual SSD wrote 1.09 bytes for each byte, in groups 2 ms apart. At 400 MB/s it wrote 1.03 to 1.04, recycled or not.
So a crowd's groups now gather 192 KiB for each write, within the same bounds of 2 to 6 ms. By that arithmetic three disks write 3.15 bytes from 64 MB/s each, or from 32 once they recycle. It wasn't measured.

Below 16 MB/s the groups are 2 ms apart however long they take, since there the wait matters more than the bytes. That wasn't measured either.

**The limit is missed in three cases.** A disk with fewer than 48 busy files doesn't space its groups, and on VMs wrote 82 MB/s for 62. A light load is written about twice, because short groups put filler ahead.
And where two retention rules share a disk, the longer-lived bytes are written again when their segments are erased, an hour after their neighbours were removed. Punching holes would avoid that, but a group's parity would have to be erased too.
