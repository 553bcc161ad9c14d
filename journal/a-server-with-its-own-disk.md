# A server with its own disk

## The question

**What does a server sustain within 50 ms when it has its own disk, cores and network?** On one machine, six servers share a disk that takes all three replicas, so it can't say.
Six servers, which is the benchmark's number, are the smallest cluster that answers this, with five coordinators and enough client machines to load them.

## The answer

**On these VMs the network's tunnel is the limit, and not the disk or Tallyfs.** Six servers held 120 MB/s, which is 20 MB/s of payload for each.

This is one run of commit `3f849708`, with `tallyfs-lab load`. 3,000 secured clients sent the main job's sizes to 300 files, in steps of 15 s, with sixteen followers and no deletion. Each server had four cores, which also ran its tunnel. All 216,488 records were clean.

| MB/s | p50 and p99, ms | The middle server: MB/s written, and % of the time that its disk was busy | % of its CPU in Tallyfs, and in the tunnel and the kernel | A plain exchange's p99 is within, ms |
|---|---|---|---|---|
| 120 | 12 and 23 | 59 and 15 | 11 and 20 | 7.5 |
| 200 | 15 and **82** | 103 and 18 | 14 and 28 | 15, and 100 on the worst |
| 280 | 46 and **4,598** | 140 and 19 | 17 and 30 | 100 |

The busiest servers received 145 MB/s at the second step and 183 at the third, and a tunnel has carried [144 on one connection](where-the-time-went-before-guides.md#the-table). A commit group never averaged 3 ms.
So this bounds a server from below, and says little about one with a real network. It does say that 144 such servers carry 3 GB/s with almost nothing to spare once a rack has died.
