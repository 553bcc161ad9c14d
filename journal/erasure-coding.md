# Erasure coding of cold chunks

**Chosen:** Reed–Solomon 6+3 within each chunk, striped in cells of 1 MiB. Each target pulls its own piece, any holder answers reads for the whole chunk, and the
table keeps a coded row's disks beside the row. [The guide](../docs/guide/coding.md) describes it.

## The problem

3 PB of records take 9 PB of disks, and most of it is read once and then only kept. Coding halves that. But it is the first job that deletes all of a chunk's
replicas on purpose, so most of the decisions below are about never trusting a wrong piece.

## The code

| Option | Result |
|---|---|
| `reed-solomon-simd` 3.1 | Chosen. On one busy core it encoded 6.2 GB of chunk a second, and rebuilt a piece at 1.3. It silently misdecodes a range that isn't aligned to 64 bytes, so only whole checksummed blocks are decoded, and `decode` asserts that. Test vectors pin the code |
| `reed-solomon-erasure` 6 | It encoded 1.2 GB/s and rebuilt at 3.8, and has no maintainer |
| Coding across chunks | A trimmed chunk would have to stay until its whole group went, and each lease's short last chunk would waste parity |
| Locally repairable codes | They save a further 11%, but need sixteen servers |
| Six contiguous pieces instead of stripes | Checking the frames in order would need the whole chunk in memory, where a stripe needs 9 MiB |

The size of a cell follows from the chunk's length, and is 1 MiB from 6 MiB up. So the simulator's chunks of a few kilobytes have two stripes and many blocks, with
no setting that only tests use.

## No piece is stored unchecked

In the first design, a data piece's target read only its own cells from a replica. It can't verify those, since frames cross the ends of cells, and the
verification of all nine pieces was to catch any rot. That leaves a piece with rotten bytes under good checksums on a disk whenever a conversion fails. An audit could
later adopt it, and a delayed request from an old leader could write one in the place of a damaged piece. Both crates turn such a piece into wrong bytes with no error.

| Option | Bytes moved for each byte | |
|---|---|---|
| Cut data pieces unchecked, and track which pieces have been verified | 5.5 | Every path that adopts or copies a piece would need to know |
| Every target reads and encodes the whole chunk | 10.5 | Simple, but nearly twice the traffic |
| Each piece's footer has the checksums of all nine, and the parities are made first | 5.5 | Chosen. A data piece is cut from a replica, and compared with a parity's footer before it gets its name |
| One server encodes and pushes the pieces | 3 | It needs a second way to transfer bytes |

So every piece on any disk has been checked against its chunk's digest, and repair may adopt, copy or decode from any piece that it finds.
The verification of all nine remains, since it alone shows that the drives hold what was written.

The checksums follow each block of 64 KiB, and the file's name has the chunk's length. A read of any range is then one transfer, with no header to fetch first.

## The table

| Option | Bytes for a coded row | |
|---|---|---|
| Nine holders in every row | 72 | Replicated rows would grow by half |
| Three disks in the row, and six beside it | 72 | All code that reads a row's holders would take three pieces for three replicas |
| No holders in the row, and nine disks of three bytes each beside it | 76 | Chosen. Code that knows nothing of pieces sees a chunk with no replica, and so deletes nothing |

The pieces are in the same page, and the same part of a snapshot, as their rows. As a part of their own they would be restored after all the rows, and a cold start would
first list every coded chunk as short of holders.

Pieces have their own record of each disk's last discard. With one record, the replicas that coding discards all the time would often have made one of the next
chunk's nine receipts stale.

## Seals

Sealing again and reopening work only on replicas. So a provisional chunk isn't coded, and nor is the last chunk of a seal that a late disk could reopen.

The design missed one case. A restored catalog may have a lease open whose chunks the lost history went on to seal and code. The seal would have found no replica, and ended the lease
before records that were acknowledged ahead of the backup. The search for such a lease's chunks now notes pieces too, and has one holder decode a replica before the seal looks.

## Mistakes that the simulator found

- The revision of a coding rule was numbered below that of a vacated name, but sorted above it, so a snapshot's parts came out of order. Four of the first 24 seeds stopped on that.
- An independent reading suspected that a read kept its permit to decode while it waited 30 s for silent holders. A story confirmed it: eight reads of a chunk with four paused holders stalled
  the degraded reads of another chunk on that server. A read now gives its permit back once every holder has been asked, and has had its time.

## Speed

The first benchmark, before any tuning, gave these results.

| Goal | Result |
|---|---|
| At most 1.55 times the size | Met |
| A healthy coded file reads at 80% of a replicated one's speed | Met. It was faster, perhaps because a reader's eight fetches go to six servers instead of one |
| A degraded one reads at 40% | **Missed**: 20% to 31% in five runs. The sixth gave 52% only because its replicated reads were slow |
| Coding keeps pace with appends, whose p99 stays within 50 ms | **Missed** at 300 MB/s. That load was badly chosen, since it overran the shared storage in two of six runs with no coding at all. But in the other four, coding raised the p99 from under 0.1 s to 0.9 s or more |

### Degraded reads

We guessed that a stripe's missing cells had to share one decoding. The cheaper fault was in the decoding itself. The library rebuilds any cell by two transforms over sixteen cells of fresh memory, after evaluating a polynomial at 65,536 points.
But the code is linear, so a missing cell is a sum of six multiples of the others. `decode_cell` has the library find those factors once for each set of six pieces, and then uses only its multiplication, 4 KiB at a time.
The stored format and its test vectors are unchanged.

### Giving way to appends

Coding had repair's class in each disk's queue. That queue shrinks its window when requests are late, but not below 256 KiB, which is also the floor of a commit group. So on a drive that twelve servers share, coding kept at least 3 MiB ahead of every durable write, however late the appends were.

The simulator reproduced this, with twelve disks on one modelled drive that serves requests in order and has no page cache. Appends came at 55 MB/s, chunks were of 64 MiB, the budgets were the defaults, and all sizes and rates were divided by four.
Each cell has the appends' p99 in ms, and then the MB/s that were coded, from one run of 18 simulated seconds. The drive moves seven bytes for each that is coded, so it can't keep pace below about 570 MB/s.

| After a turn that took t, coding pauses for | A drive of 260 MB/s | 400 | 600 | 1,000 |
|---|---|---|---|---|
| (No coding at all) | 17 | 3 | 2 | 2 |
| No time, as before | 126, 0 | 89, 27 | 49, 50 | 24, 67 |
| 2t, or 16t while appends are queueing | 111, 0 | 50, 22 | 28, 44 | 9, 67 |
| t² / 2 ms, up to 16t | 68, 0 | 36, 22 | 21, 44 | 9, 67 |
| t² / 5 ms, after the disk's other such pauses. Chosen | 74, 0 | 42, 22 | 29, 50 | 15, 67 |

The two that lost are in commit `62cf26bf`, with the experiment. They count the wait for a turn and for a thread as part of t, so a busy processor would slow coding for no gain to appends, and each transfer pauses by itself, so a disk's share grows with its jobs.
We also tried a longer scale for spinning disks. But a disk learns its kind only from probes that need a quiet moment, and beside coding nine disks of twelve never did.

Where appends alone take 70% of the drive, their p99 is still over 50 ms. Deleting the replicas isn't modelled, and may hold up a real file system's syncs.

## Seeds

Seeds that code have fourteen servers and eight more seconds of faults, and take two to three times the steps of others. At first none restored a backup. Now some end by taking one in the middle of a conversion, converting again, and restoring it.
The first 1,700 passed. Of those, 1,357 coded a chunk, 539 brought one back to replicas, 1,131 met a rotten piece and 280 restored a backup. Each took about 4.6 s of a busy machine's CPU.

## Two gaps in `fsck`

It passed a pack that its writer had made wrongly, and skipped the chunks that only snapshots held. A check now unpacks each pack in the same pass that verifies its frame, and `fsck` goes through the snapshots
after the files, leaving out the chunks that it has checked already.
