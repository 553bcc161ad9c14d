# Births in the log, and choosing a turn

**Chosen:** on a spinning disk a replica's first append no longer waits for a sync of its file's name, and each short call waits for the turn that an append can best afford.
One modelled disk now takes 50 MB/s with retention at a p99 of 45 ms. [The format's reference](../crates/store/README.md#births) has the rules.

## The problem

[With turns](turns-on-a-spinning-disk.md), that load had a p99 of 53 ms, and up to 60 on three disks. Of 43 turns a second, 31 had a short call, and over half of those were syncs of new replicas' names.
They left few quick groups for the five seeks in each second to follow.

## What each change gains

The method is that page's: seed 0 of `slow_spinning.rs`, at 50 MB/s with retention. "Of three" is the disk's 99.67th percentile, which bounds the p99 on three disks. Each row adds to the one above, and times are in ms.

| Change | 300 busy files: p99, and of three | One busy file | Short calls a second |
|---|---|---|---|
| None | 53.5, 60.5 | 50.9, 54.6 | 31 |
| Births | 52.0, 56.6 | 50.3, 53.9 | 16 |
| Choosing a turn | 45.5, 48.6 | 45.8, 49.6 | |
| No sync of lengths when deleted extents leave the log, a rarer move of the mark, and patience by age | 46.1, 49.7 | 44.8, 48.1 | 13 |
| No ping and no probe of the medium under a heavy load | 45.2, 47.8 | 44.7, 47.8 | |

The fourth row gains nothing at this seed. It is for the seeds in which a segment's calls fell behind, so that the next segment was late and groups took two writes. Choosing a turn wasn't timed without births.
Over six seeds of each load, the p99 is 44.7 to 45.9 ms, and 47.6 to 49.7 of three. Before the last row, that bound missed 50 ms in two runs of fifteen. Real processes haven't been run at this load.

## Births

The design called for notes in the log's tables: of each replica's creation, length, seal and removal, and of the stamp and the log position. Only creation was worth it, and it needs no note, since an extent at position 0 already says that a replica began.

What it needs is a way to say that the extent no longer counts, or a removed replica would come back. That is the *birth mark*, a name in the log's directory. It can be renamed or removed on a full disk, where a note couldn't be written.

- **The file is still created before the first append,** and only its sync is put off. So a disk that has no inodes refuses the append as before, and reads, drains and seals always find a file.
- **A lost table can hide a birth.** An empty file used to show that the replica might have frames there. Now a start can't know which replicas to doubt, so it drops the stamp, and the disk counts as an old image.
  That needs a stamp in the catalog, so a process makes no mark until it has saved eight. A bad sector that later reads again doesn't bring the stamp back.
- **Flash has no mark.** Its sync is quick, and isn't worth that rule.

`births.rs` in the store's tests cuts the power at any step while writes fail and sectors are damaged. It passed 1,500 seeds, and four mutants undo its rules.
The cluster's seeds seldom get as far as a mark, and none of 24 did. So the lab cut the power of three real servers on modelled spinning disks while each had one. They lost 41 unsynced names, and none of 22,467 acknowledged records.

## Choosing a turn

A short call used to wait for a group that was no slower than the mean, and after four or eight turns it went in any case. That was often just after a seek's long group, which is the worst time.

When a group ends, the store knows how long the waiting appends have waited and how many bytes they have. It adds the call's seek, its bytes and the seek back, and lets the call go if that comes to 39 ms.
The limit rises with the square of the turns that the call has let pass, and calls go in order.

| Limit, ms | Turns after which it is a group's time higher | Of three, in four runs |
|---|---|---|
| 38 | 20 | 48.2 to 49.6 |
| 38 | 32 | 47.6 to **82.2** |
| 41 | 20 | 48.2 to 50.0 |
| 41 | 32 | 47.8 to 50.1 |

We chose 39 and 22, so they are fitted to this model of a disk.

## Timing a turn as a whole

Turns for reads were meant to take 11 ms, and often took 17. Each request was timed by itself, against all the bytes in flight. So a short one that overtook a long one probably made the drive seem faster than it was.
A turn is now timed as a whole, and aims at appends of 43 ms, or 35 while repair and scans both want the drive. These are seed 0 of the stories in `repair_beside_appends.rs`, where appends alone have a p99 of 25 ms.

| | Before | After | Target |
|---|---|---|---|
| Beside scans: p99 in ms, and the scans' share of the spare bandwidth | 44.0, 0.38 | 45.4, 0.45 | 50, and 0.5, which is **missed** |
| Beside repair: p99 | | 49.5, and 51.2 in a later build | Twice 25, which the later one **missed** |
| Beside both: p99, and the repair's time in s | 54.5, 20 | 48.8, 23 | Twice 25 |

Beside scans, repair takes nearly four times as long as it does without them. One long turn after each group gave scans 0.50 to 0.52 at a p99 of 48 ms, which leaves no room on either side.

`disk/sustained-spinning-many-files` passes when optimised: it made 14.4 MB/s before births and 15.1 with them, in one run each.

## What wasn't kept

| Try | Result |
|---|---|
| Issuing each sync of a name together with a group, so that they share a flush | Only reasoned. The simulator would have shown a gain, but the lab's disk and a real journal wouldn't |
| No short call before the group that may pad its segment out | No gain in twelve runs |
| A shorter group after a seek | Only reasoned. The appends that it leaves out then wait longer than the oldest did |

## What is left

The slowest appends are those around the writing and reading of a segment's checksums, which take 12 ms each, and around a segment's padding.

**A scan of one busy file among 300 still gets 6% of the disk while the drain is put off.** That file has 16% of the log's bytes, so no reading of the log can give it more than that.
Gathering its bytes means writing them again, in runs of at least 1.8 MB for a scan to get 60%. For that one file this would be 4.5 more calls a second, of 20 ms each, where no call over 12 ms fits within 50.
