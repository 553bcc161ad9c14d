# Measuring what a disk can do

What was chosen: each disk estimates its own capacity from the syncs that it does anyway, with no setting and no probe
([`store/src/capacity.rs`](../crates/store/src/capacity.rs)). Syncs that end together are one flush. A flush's sample is how many more bytes it
carried than the quickest sync, over how much longer it took. The estimate is the median of the last 256 samples, weighted by bytes and by
recency. While the disk is saturated, it is no more than what the disk gets through.

## The problem

[Placement](placement.md) and the splitting of leases go by load against capacity, and machines are unequal. A disk is seldom
saturated, so its highest rate says little. Nor does its busy time: with group commit, a disk of 120 MiB/s and 8 ms is
always busy at a tenth of its rate. More load only makes its flushes larger.

## The options

Three servers logged the start, end and size of every sync, under 300 writers on 30 files with records of 1 to 256 KiB. Each
estimator was then run over the same 4 s of those logs. The figure is the estimate over the truth, for the median server. For the lab's slow disks
the truth is the setting. The real disk and tmpfs were shared by the three, and the truth is what each got flat out: 543 and 1,166 MB/s. Other
work was running on the machine.

| Disk: MiB/s, ms | 40, 2 | | | 10, 1 | 120, 8 | | | Real | | tmpfs | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Load** | 10% | 50% | all | 50% | 10% | 50% | all | 3% | all | 4% | all |
| The best 100 ms | 0.20 | 0.69 | 1.60 | 0.91 | 0.16 | 0.74 | 1.13 | 0.04 | 1.14 | 0.06 | 3.34 |
| Bytes over busy time | 0.30 | 0.50 | 0.96 | 0.65 | 0.10 | 0.50 | 0.74 | 0.21 | 1.00 | 0.69 | 1.01 |
| A regression of each sync's time on its size | 1.12 | 0.75 | 1.50 | 0.81 | 1.25 | 0.59 | 1.35 | 0.72 | 0.91 | 2.40 | 0.32 |
| The quickest sync of each size, or busy time if that gives more | 1.04 | 1.00 | 0.96 | 1.06 | 0.10 | 0.50 | 0.74 | 1.14 | 1.40 | 2.63 | 2.96 |
| Bytes over busy time less each flush's fixed cost | 0.66 | 0.75 | 1.06 | 0.76 | 0.54 | 0.94 | 1.09 | 0.29 | 1.11 | 0.78 | 1.04 |
| The median flush by bytes | 1.01 | 0.99 | 1.04 | 1.01 | 0.94 | 0.96 | 1.07 | 0.48 | 1.96 | 1.44 | 2.66 |
| **Chosen:** that, of large flushes only, and the row above it when saturated | 1.03 | 1.01 | 1.04 | 1.02 | 1.06 | 0.93 | 1.08 | 0.56 | 1.18 | 1.80 | 1.37 |
| The same, one second after a cold start | 1.01 | 1.04 | 1.04 | 1.00 | 1.06 | 0.94 | 1.16 | 0.65 | 1.90 | 1.51 | 1.87 |

The losers were scripts over the logs, and were never in the tree. The logs also served to choose the winner, so its figures are flattered a little.

- A sync's time includes its wait for the flush before, so a regression on syncs swings from server to server: 0.88 to 2.08 in one run.
- The quickest sync of each size needs syncs that met no queue. A disk with a high fixed cost has none.
- Sums are spoilt by the syncs that create a file, and by stalls. A median isn't.
- **A wrong guess:** that the median alone would do. A saturated real disk loses much of its time in flushes that carry little, and so looked half idle.
- Flushes under 64 KiB gave 0.03 of the truth on the real disk, with records of 1 KiB. They now give no sample.
- Taking the fixed cost as the median small sync, rather than the quickest, was better on the real disk at low load (0.7 to 0.9), but once gave 6.

Its worst figures in the other runs: 0.33 and 0.42 with records of 1 KiB, on tmpfs and the 8 ms disk; 0.47 on that disk after a second at 2%; and 1.58 and 0.69 for
one file flat out on the real disk and tmpfs. Until a disk has had 3 MiB in large flushes it reports nothing. These figures were taken when that was 1 MiB.

## What the leader does with it

- A disk that reports nothing is taken to be like the median of those that do, or to do 100 MiB/s if none does. Samples are forgotten after five minutes, so one that
  was slow, and has been avoided since, gets another try.
- One within a factor of 1.3 of the median counts as the median, since [noise unbalanced equal disks](placement.md#in-the-lab).
- A claim is believed up to eight times the median. A lease's rate is taken only from its primary, and up to 16 times what its slowest disk can do.
- Disks with the same host in their server's address, the same boot id and the same `st_dev` are one device, and count once in the cluster's capacity. The host is
  there because machines that are cloned from a running image share a boot id, and taking them for one disk would keep every file narrow. The price is that
  containers on one disk, each with its own address, count as several.

## What it doesn't measure

**The network and the processor.** Where one of those is the limit, the estimate is too high. A file is still split, since the balancer takes a lasting backlog
as saturation. But placement doesn't know that one server's link is slower than another's. A primary sees all three replicas' times for each batch, which is
where that figure would come from.
