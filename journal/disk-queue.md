# One queue for each disk

**Chosen.** Appends are ordered by fair queueing between files, and written in commit groups that take the drive 10 to 40 ms, by how slow its syncs are. A second group starts 10 ms before the first should end.
Everything else shares one window, which is sized so that a request takes 19 ms. Last copies, tails and seals share it equally, except that seals give way to last copies. After them, scans, repair, the drain and scrubs each get twice the share of the next. The code is `store/src/state/queue.rs`.

It replaces the window of syncs, the estimate of a disk's capacity, the pacing of copies on the server, the lock that let one scan at the drive, and the coordinator's throttle on repair by append latency.

## The problem

Nothing ordered reads against appends. With batch jobs reading cold files flat out from disks of 126 MB/s, appends had a p99 of 9.7 s. And a log makes a new trade-off: on a disk whose sync takes 5 ms,
a flood needs long groups, and a quiet file's append waits for them.

## The size of a commit group

These are the lab's slow disks, which serve one request at a time. *Sustained* is four files flat out on three disks, where the old store took 109 MB/s. *Flood* is 300 files on six, beside a quiet file, where it took 210 with a quiet p99 of 230 to 360 ms.
Most rows are one to three runs on a busy machine or on shared VMs, so only large differences count.

| Option | Commit | Sustained, MB/s | Flood, MB/s; quiet p99, ms |
|---|---|---|---|
| Two groups in flight, 20 ms between them | `a7620e4` | 70 | 112; 58 |
| One at a time, seven times as long as a sync | `fc237f3` | 96 | |
| A second group starts 5 ms before the first ends | `9350962` | 103 | 193 to 198; 141 to 241 |
| The same, but a group's whole time is fixed at 40 ms | `ed0cc87` | 101 to 104 | 147 to 172; 114 when the generator kept up |
| Groups of 70 ms, with a short one for quiet files after each | `5c06d41` | 103 to 109 | 154 to 192; 170 to 1,300 |
| Groups of 70 ms, with the second starting half-way | `5c06d41` | | 168 to 205; 230 to 480 |
| Two groups of 50 ms always in flight | `124defa` | | Not run: by arithmetic a quiet append waits 150 ms |

- **The first controller collapsed.** A request that was late because it had waited behind another kind halved the limit, however small it was. Now only a request that the limit held back says anything about the limit.
- **One slow sync doubled the groups for a second,** while their size was a multiple of the last sync's time. The estimate is now the lesser of two samples, and it only chooses between 10 and 40 ms.
- **A short group for quiet files gained nothing.** Its sync costs as much as making every group half as long, and with two slots it delays the next long group.
- On 8-core VMs that also ran the 3,000 clients, every option lost throughput to gaps between writes, which the old store's 64 threads hid. Starting the second group earlier helped most.

We kept the shortest groups that come near the old throughput, since the aim was a quiet p99 of 100 ms. **That costs a flood on such disks a tenth or more of what the old store took.**

On the fast disk, one group in flight gave 937, 758 and 642 MB/s flat out, and two gave 1,016, 935 and 711.

## The window

| Beside appends on slow disks | Appends' p99, ms | Scans, MB/s (half of what is left is 332) |
|---|---|---|
| The old store | 9,762 | 607 |
| One turn may read many extents, one after another | 43 | 214 |
| A turn reads one run, or 256 KiB of scattered extents; target 20 ms | 78, 50, 50 | 392, 412, 373 |
| The same with 14 ms | 64, 51, 53 | 372, 386, 372 |

Each extent of a turn waited behind a commit group, so the window counted bytes that weren't on the drive. We chose 16 ms. [H38](bugs/H38-repair-and-scans-beside-appends.md) later steadied the window, and made it 19 ms.

**Shares aren't enough for work that can wait.** A copy asks for its next turn only when the last has ended, so a scrub or the drain got every other turn whatever its share. And on a spinning disk even the window's floor cost appends two seeks for each group.
So a routine scrub pauses for thirty times as long as it ran while there are appends or repair, and the drain for twice as long during repair.
