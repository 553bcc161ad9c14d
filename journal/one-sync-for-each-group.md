# One sync for each group

## The problem

Since [L33](bugs/L33-two-damages-in-the-last-group.md), a group of over 20 KiB has taken two durable writes, both to new blocks. On a modelled spinning disk the second costs a rotation, which is [H60](bugs/H60-a-second-sync-beside-scans.md).
On a virtual SSD, fio made 1,067 MB/s of durable 1 MiB writes to new blocks, and 1,981 over old ones.

One unordered write can leave any of its sectors unwritten. So it is safe only if a start can recognize what was there before, and if damage can't look like that. A new block reads as zeros, and so can damage.
No format gives a *new* file one sync, unless the file is written twice. The only free filler is a dead segment.

## The options

| Option | Cost | Verdict |
|---|---|---|
| One write over zeros | None | Unsafe. The log's model rejects it at once |
| Both writes at once | None | Unsafe. The lead can land without the body |
| Fill each new file in advance | Twice the device's bytes | Rejected |
| Recycle, and end every sector with a stamp of its salt and place | 1.6% of the log. Every read has to copy to strip the stamps, and records no longer lie whole on the disk | Prototyped. It took a burst from 870 to 1,258 MB/s, and the p99 of 20 MB/s on spinning disks from about 190 ms to 71 to 96 |
| Recycle, and keep each old sector's checksum in a side file | 0.8% of the log, and a CRC over each byte | **Chosen** |

Stamps would have made a second layout for everything that reads a segment: the store's reads, which on flash now serve most bytes from the log, and every test that injects damage at a record's place. With checksums, a closed segment is laid out as it always was.
A start replaces the old sectors with filler in its own copy, and the rules of L33 then run unchanged.

## Why checksums were first rejected, and what answers that

Records of zeros, or repeated ones, make an old sector look like damage, or like the new one. Either would let damage to a confirmed group pass for a torn write. Both can be seen before the write:

- An old sector of one repeated byte gets no checksum, and a group over it takes the two steps of L33.
- An old sector that equals the new one needs no witness, since it is right whether or not the write reaches it. Its checksum is struck out, durably, before the write.

So such data gets two syncs, as it did before, and other data gets one. Stamps don't depend on the data, which is what we gave up. Our own padding and parity were such data too, so level 1 mixes a pattern into them.
The pattern comes from the segment's number and not from its salt, since a writer can shape the parity, and could have turned it into the salt.

A writer who makes a different sector with the same CRC gains nothing: that checksum is struck out too, and at worst a power cut then passes for damage.

## What it gains

Six servers shared one virtual SSD of an idle machine with 32 cores. They took 600 MB/s on 12 even files, with followers, chunks of 4 MiB and retention of 2 s, so segments died without a drain. Each run measured 8 s, and the runs alternated.
The second build also had [the hash tables](the-cost-of-a-batch.md), whose gain is too small to measure.

| | Before | After |
|---|---|---|
| p50, ms | 25, 183, 553 | 8.5, 7.1, 9.1 |
| p99, ms | 221, 772, 2,847 | 36, 18, 32 |
| Device bytes for each byte appended | 3.04, 3.03, 2.99 | 3.06, 3.07, 3.06 |
| Servers' CPU, s/GB | 12.1, 9.8, 9.4 | 14.6, 14.3, 14.1 |

The CPU rose. Groups that finish sooner are shorter and more numerous, which probably explains most of that: the old build too used least when it was furthest behind. In a short profile on a busy machine, all CRCs together took 2.5%, and waking threads over 20%.

## Tests

    cargo test --workspace --test store -- recycling log_model log_crashes

The model appends zeros, one repeated word and varied bytes over each other, while the level rises, writes fail, the power is cut and sectors are damaged. It passed 6,000 seeds. Three mutants undo the two rules above and the sync of the checksums.

## What is left

- [Level 3 has a pool, and recycles across restarts](turns-on-a-spinning-disk.md). Before it, only segments that the running process filled are recycled, since nothing else shows that a file is unchanged and has no link in quarantine. A flash disk whose records live for days has two syncs for that long after a restart.
- A group whose table is longer than its lead still takes two syncs ([H61](bugs/H61-a-power-cut-in-a-long-table.md)).
- A start reads the whole of a recycled head and spare, which is up to 128 MiB more than before.

## A recycled segment's life, as of 0.2.0

| Change | Steps |
|---|---|
| A segment closes | If it is recycled, write filler for the next lead, cut the file there, sync, and remove `.before`. Write the index. If it is full, write `.sums` |
| A full segment dies | Rename it to `.free`, and sync the directory |
| A new segment takes a free file | Cut the file to the length that `.sums` covers, and write filler for its lead. Rename `.sums` to the new `.before`, and sync it and the directory. Rename the file, and sync the directory again |

A segment is recycled only if the running process filled it, and no read or write of it has failed. A start removes every `.sums` and `.free` file, so a store that is growing, or has just started, writes new files in two steps.
The log keeps at most 256 free files, and at most a tenth of the free space. It removes them when the disk is idle or full.

A recycled file has other files' old records beyond its last group. No read returns them, and quarantine doesn't get them. They are overwritten, cut off or removed within five minutes of their segment's death, and sooner if they are due to be erased.
After a crash or a failed write, they stay until their new segment is drained, as a removed replica's bytes do.
