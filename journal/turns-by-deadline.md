# Timing a turn by what the waiting appends have left

**Chosen:** a turn on a slow disk gets 48.5 ms, less what the waiting appends have already waited and what the next commit group should take. A copy's syncs get turns of their own.
On a busy disk whose syncs are too quick for turns, copies get one short transfer for each group.

## The problem

[Turns](births.md#timing-a-turn-as-a-whole) were 43 ms less twice the mean group. Beside repair, appends' p99 was over twice what it is alone, and yet scans got under half of the spare bandwidth ([H38](bugs/H38-repair-and-scans-beside-appends.md)).
We logged every group and grant of each disk. On a lightly loaded one, groups took 7 or 16 ms, by whether they needed a second write. So the mean allowed a turn of 33 ms between two groups of 16. On a steadily loaded one, the same rule left 5 ms of the 50 unused.

## What each change gains

These are the stories of `repair_beside_appends.rs`, in simulated time. Appends alone have a p99 of 24 to 27 ms. "Time" is the repair's, as a multiple of the least possible.
Other work changed the cluster between the rows, and a seed's figures move by about a twentieth with any change.

| | Seeds | Beside repair: p99 as a multiple, and time | Beside both: p99 as a multiple | Beside scans: p99 in ms, and their share |
|---|---|---|---|---|
| Before | 2 | 2.06–2.16, 2.09–2.20 | 1.94–2.03 | 45.0–45.7, 0.45–0.47 |
| A deadline of 47.5 ms | 4, and 16 for scans | 1.67–2.00, 2.11–2.75 | 1.76–2.00 | 47.8–48.0, 0.50–0.56 |
| A copy's syncs as short calls, and 48.5 ms | The same | **1.69–1.91**, 2.06–2.36 | **1.85–1.93** | 48.8–49.5, **0.52–0.56** |
| Target | | 2, and 2.5 | 2 | 50, and 0.5 |

The next group is taken to last as long as the upper quartile of the last sixteen. The second longest gave scans about 0.03 less. While copies run, three quarters of a sync's time is held back, and with none held back repair's p99 was 2.02 to 2.32 times.
**All these constants are fitted to this model of a disk, and the margins are thin.** Real processes weren't run with them. The price is that appends beside scans wait 4 ms longer.

## Copies on a disk that takes no turns

In [H54](bugs/H54-p99-after-a-fault-at-high-load.md)'s test, syncs take 2 ms. The disks that were given a failed server's open chunks had groups of 34 to 46 ms, where the others had 8.
Each of a group's two writes waited behind 512 KiB of a copy, and the next group grew by what came meanwhile. Now, once such a disk's groups average 10 ms, copies get 256 KiB for each group.

| The p99 from 1 to 6 s after the pause, in ms, on four seeds | Without | With |
|---|---|---|
| When it was first tried, on any disk that takes no turns | 97, 111, 143, 90 | 83, 53, 76, 49 |
| As it was kept, after changes to placement | 131, 97, 87, 120 | **153**, 57, 69, 70 |

That still misses 50 ms, so H54 stays open, and we didn't trace the seed that got worse. A seal's copy to such a disk is slower, and a reader may be waiting for it. A last copy isn't rationed.

## What gained nothing

| Try | Result |
|---|---|
| Rationing from groups of 7 ms | No better than from 10 |
| Leaving groups that met a copy out of the estimate of a sync, since one disk had begun to take turns by mistake | 149, 53, 67 and 60 ms, and a worse first second in two seeds |
| Shorter groups for [H126](bugs/H126-p99-of-a-skewed-load.md) | The same 46 to 52 ms. Its disks are half used, and the slowest appends are in bursts that no limit was holding back |

A cold scan of one file among 300 still gets 6% of a spinning disk whose drain is put off. [Gathering that file's bytes](births.md#what-is-left) takes longer calls than appends can afford.
`disk/sustained-spinning-many-files` passed at 15.2 MB/s in one optimised run before these changes, on a busy machine.
