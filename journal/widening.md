# When a file is widened, narrowed and moved

**This policy was replaced by [placement by rate and delay](placing-by-delay.md).** It is described as of commit `c92d183`. Surge reports, merges and the limits by writers and devices remain.

What was chosen, in [`coordinator/src/balance`](../crates/coordinator/src/balance). A lease's *share* is its rate over the capacity of its slowest disk. A disk's
*utilisation* is the rate of all its leases over its capacity. There are three settings: a busy share of 0.3, 2 s to settle, and a minute before narrowing.

| | When | Into |
|---|---|---|
| Split | A lease's share is over 0.3, it has several writers, and the cluster's mean utilisation is under 85% of its busiest disk's | Leases of 0.15, as far as its writers, the disks and the file's maximum allow. Its siblings above 0.225 are split with it |
| Merge | The file has twice the leases that its highest load of the last minute calls for | That many, or one exclusive lease if the load stayed under 0.225 |
| Move | A disk has been over 0.45 for 2 s, or is over 0.6 now, and a trial placement promises 15% less | One lease elsewhere, the disk's busiest first |
| Backlog | A lease has had 2 MiB queued for 2 s, on disks under 0.6 | One lease elsewhere. If a lease granted since then does the same within 10 s, that one is split in three |

Nothing is split or moved where there are three devices or fewer, as with six servers on one disk. A new leader starts with no history, which only puts narrowing off.

The problem: one file got one disk's rate. On 48 servers of 40 MiB/s, a file that was offered 126 MB/s never caught up, and flat out it got 39 MB/s.

## Figures

48 servers of 40 MiB/s and 2 ms, data in memory, three runs on a quiet machine of 32 cores, at 12061af. The first five rows are scenarios in `testing/lab/scenarios/wide`.

| | Median | Worst | Goal |
|---|---|---|---|
| Cold start at three times a disk's rate: p99 from 8 s, the hot file and the others | 30 and 27 ms | 32 and 27 | 50 |
| The hot file's tails' p99 lag | 1.6 ms | 2.3 | 50 |
| Flat out: one file, and 100 files | 592 and 578 MB/s | 570 and 573 | 80% |
| A primary is killed: the worst append | 51 ms | 58 | 200 |
| The worst append on the other leases | 39 ms | 41 | As without the kill: 32 to 46 |
| 3,000 writers on 300 files at 250 MB/s: p99 with Zipf 1, and with even popularity | 49 and 45 ms | 50 and 47 | Zipf within 50 at 80% of even's rate |
| The same, **reshuffled in each step of 3 s**, at 150, 175, 200, 225 and 250 MB/s | 64, 50, 61, 81, 90 ms | 68, 72, 90, 384, 294 | **Missed** |

No run stored a record twice. In two runs of `cooling.toml` on a busy machine, the file kept its width of 27 or 29 through 30 s of steady load, with no lease ending, and then went to one lease in
a single merge. In the run that was timed, that came 65 s after it cooled. That run also had two failovers for silence, with their duplicates, as a second cluster ran beside it.

**The miss.** A window that holds the moment of a reshuffle isn't within 50 ms. [That is traced below](#after-a-reshuffle).

## After a reshuffle

The goal is 220 MB/s. These runs offer 225, with a reshuffle every 4 s, and pool four reshuffles each. They are single runs on a quiet machine, at dd88cb3 with tracing added, and a second figure is another seed.

| | p99 in the first second | From 1 s | From 2 s | From 3 s | Over the first 3 s | Moves |
|---|---|---|---|---|---|---|
| **As it is** | 116, 120 | 60, 57 | 46, 46 | 46, 44 | 80, 89 | 79, 64 |
| Falls are reported at once too | 110 | 51 | 45 | 45 | 77 | 32 |
| That, with moves 25 times a second (as in 99dd538) | 118, 113 | 52, 63 | 47, 42 | 44, 42 | 73, 86 | 20, 25 |
| The third row, with a surge at 1 MiB | 88, 95 | 51, 47 | 42, 48 | 43, 40 | 66, 73 | 46, 30 |
| The third row, moving at once over 0.48 | 209 | 71 | 42 | 42 | 145 | 56 |
| The first row, with every file at least 3 wide | 78 | 53 | 43 | 48 | 65 | 53 |
| The first row at 150 MB/s | 62 | 47 | 38 | 34 | 53 | 8 |

None meets the goal. Reporting falls removes the load of files that have cooled, which makes the cluster seem 0.45 used when it is 0.35, and with it half or more of the moves. But p99 stays within the noise,
and one file flat out then had 23 and 36 leases end in 6 steady seconds, where it has none. So it was removed.

The hottest file's surge is reported after 70 to 90 ms, and the split decided within 20 ms more. The old lease drains in 60 to 140 ms, and its successors are announced 4 ms later.
In the first second 12 to 15% of appends take over 50 ms:

| They waited for | Of all appends |
|---|---|
| A disk, on a lease that wasn't being handed over, or was new | 7.6 to 9.6% |
| A disk, on a lease that was about to be handed over | 2.1 to 2.5% |
| A successor | 1.4 to 1.7% |
| Something else, for over 15 ms, such as opening the file or connecting | 1% |

So most wait behind chance collisions. Steady p99 is already 45 ms, which leaves no room for a disk at 0.6. Files of 2 to 9 MB/s take 0.4 to 1 s to be seen, and are then moved one at a time.
The hand-overs alone are about 4% of that second, which is more than the 1% of a window of 3 s. Meeting the goal would take fewer collisions, and writers that go on to a successor without waiting for the old lease to drain.

**The steps near 300 ms** came back in 2 of 5 runs at 250 MB/s, and one was traced. A quiet lease's burst begins at any stray append, so the quiet before a surge dilutes its rate: a file of 40 MB/s was reported at 3.
No second report came, presumably since a burst that begins at a backlog isn't trusted. The lease was moved instead of split, at 0.5 s. A successor reports nothing for its first 0.5 s, so the split came at 1.7 s, and the worst append took 840 ms.
More often a second report follows, and the split is only 100 ms late. A burst now has to come at over 2 MiB/s, which ends the dilution. The figures above are from before that.
In ten reshuffles on a machine with other work, the hottest file was then always split on its first report, against 7 of 10 without. Over the first 3 s p99 was 60 and 91 ms, against 100 and 95.

## A backlog on disks that have room

One lease's lasting backlog used to be taken for the most that any lease of its file could do, and all were split to fit. [On 56 VMs](runs-on-many-machines.md#what-the-runs-showed) a file of 311 MB/s went 64 wide, probably for one slow machine.
Now the lease is moved first, since a slow machine or a passing stall stays behind, and a limit of processors or links follows it. Only a lease that is held up again is split, and never its siblings.
The limit is remembered, but only to put off merges. The price is that a true limit takes 5 s to find, not 2. A cold start (p99 29 ms from 8 s) and flat out (549 MB/s, no lease ending) are much as before, in one run each.
The slow machine and the stall are tested only by tables, and this hasn't been run on VMs.

## How soon a rise is seen

p99 at 200 MB/s of Zipf 1, over the 3 s from each of two reshuffles. One run each, on a machine with other work. Even popularity gives 43 and 37 ms.

| A primary reports at once when | Moves | p99, ms |
|---|---|---|
| 2 MiB have queued for 50 ms (438e6e3) | Once a second, after 2 s | 103, for one reshuffle in a ladder on a quiet machine |
| 2 MiB more have come than twice the last report would bring (e98eb1c) | The same | 176, 182 |
| The same | Once a second, and at once over 0.6 | 75, 72 |
| The same | Five times a second, and at once over 0.6 (e5d096c) | 54, 65 |

The wrong guess was that the hottest file made the tail. It is split within about 100 ms. What lasts is two or three middling files on one disk, none large enough to split.
So the second row shows no gain by itself. It is kept because it also sees those files, whose own queues stay short. A busy share of 0.2 didn't help either: 53, 75 and 142 ms at 150, 200 and 250 MB/s,
against 79, 103 and 113, with 35 splits for 24.

Moving at once chases bursts. With 100 writers that are on for a tenth of the time, 81 leases ended in 10 s. Now a file may move at once only as many times a minute as it has leases, and that became 30.
It is still more than it should be. A steady load ended none.

## What else was tried

| Option | Result |
|---|---|
| Taking a backlog's bytes over its age as the rate, for as long as it lasts (e83aaa7) | A saturated disk commits in lumps, so shares read 2 to 5 where they were 1 |
| Moving off any disk over 0.3 (f222788) | 7 leases ended in 8 s of steady load, with p99 already at 33 ms. At 0.45, none |
| Equal weights for offers | On disks of half, one and two times the speed, p99 was 47 ms, and 39 with weights by capacity. One run each |
| Counting writers by the busiest of 32 buckets (e83aaa7) | 500 writers looked like 11 in a sample of 50 ms. It is now the inverse Herfindahl index over 64 |

Three faults weren't the policy's:

- **Clients' picks were correlated.** Each went on along one sequence, so all the clients of a lease chose the same successor. Flat out, one file got 426 MB/s, with most of its 64 leases empty (16814ba).
- **The copy after a failover** synced 1 MiB at a time, which is 25 ms of these disks, and other leases' appends waited up to 100 ms. A flush is now 5 ms of the disk's capacity (9a23368).
- **The lab's servers were one device**, so nothing widened. A modelled disk now has a boot id of its own.

## Ranges

A concurrent lease's range is two rotation intervals at its expected rate, plus a lease's duration, in which an election must end. It is handed over when less than that duration is left.
At 10 MB/s that is 1.3 GB, where an exclusive lease has 32 GiB. With that fixed size, 16 leases of 4 MiB chunks that rotate each minute would use up a file's indices in 23 days.
About half of each range is still left as a gap.

## Weak spots

- **A cluster's very first split** comes before any disk is measured, and assumes 100 MiB/s. The cold start then takes two rounds, and mostly ends 22 to 29 wide where 16 would do. So a server is in up to three
  of the file's leases, and its death stalls the writers of all three. The first second's worst append takes 310 to 340 ms.
- **Flat out on 100 files** splits 13 to 22 leases that gain nothing by it.
- **A limit that isn't the disk**, such as a primary's processor, is found only by a backlog of 2 MiB that lasts for 2 s. Writers of small records with little in flight never make one. Only a table tests this.
- **A stall that outlasts the move**, of 5 s or more, looks like such a limit. Each lease that it holds up is split in three, and again every 3 s. The limit is forgotten once a lease carries twice as much with no backlog, or after an hour.
  So a long stall can leave a file too wide for that long, and a true limit costs a backlog of seconds each hour.
- **A backlog is timed afresh for each lease**, so a file that fails over more often than every 2 s is widened only by its share.
- **A hand-over drains the old primary's queue**, up to 16 MiB. Flat out that took 0.4 s.
- No spinning disk or NVMe was tried.
