# Measuring what a disk can do

**Placement [no longer estimates capacities](placing-by-delay.md), and the limit by CPU time is gone.** This is as of commit `c92d183`. The store's own estimate remained, only to size the flushes of a copy.

What was chosen: each disk estimates its own capacity from the syncs that it does anyway, with no setting and no probe
(`store/src/capacity.rs`, which has since been removed). Syncs that end together are one flush. A flush's sample is how many more bytes it
carried than the quickest sync, over how much longer it took. The estimate is the median of the last 256 samples, weighted by bytes and by
recency. While the disk is saturated, it is no more than what the disk gets through. The server then lowers it to
[what its processors could do](#the-processors), judging by its own CPU time.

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

## The processors

On virtual machines with 4 cores, which do 245 MB/s each flat out, the disks' estimates were 658 to 1,362 when saturated. A sync there only reaches the host's
cache, and the limit is the processor and the network. So a saturated cluster looked a third used.

Each server now measures its process's CPU time for each byte that it appends (`chunkserver/src/cpu_capacity.rs`).
It puts the first tenth of its processors down to fixed costs, and extends the rest in a straight line. No disk reports more than an equal part of the result.
The number of processors follows the affinity and the cgroup's quota. Under 8 MB/s there is no sample, since the time may have gone on reads.

The figures are in MB/s, for the median server. *Here* is three servers on tmpfs, each pinned to one core of a busy machine, with records of 1 to 256 KiB.
For *VMs* the rules were applied to the medians of earlier runs. Those recorded only the machine's user and system time, which is a little more than the process's.

| | Here | | | | | VMs | |
|---|---|---|---|---|---|---|---|
| **Rate** | 11 | 32 | 104 | 199 | **735, all** | 105 | **245, all** |
| Share of the processors used | 0.08 | 0.17 | 0.40 | 0.54 | 0.93 | 0.38 | 0.67 |
| The disk alone, as reported | 2,324 | 2,247 | 1,581 | 2,336 | 1,642 | 309 | 995 |
| Rate over share, calculated | 138 | 188 | 260 | 369 | 790 | 276 | 366 |
| Rate over the share's square (`72d49fe`), calculated | 1,719 | 1,107 | 650 | 682 | 850 | 727 | 546 |
| **Chosen:** a line above a tenth, calculated | no limit | 411 | 312 | 407 | 797 | 338 | 387 |
| The same as reported, in a run that reached 642 | 2,071 | 468 | 333 | 310 | 496 | | |

- Rate over share makes a lightly loaded server look small, so placement would send yet more to its busier equals.
- **A wrong guess:** that CPU time grows as the root of the load everywhere. It does here, where a byte is cheap and batching saves most of the cost. On the VMs a
  byte costs eight times as much, and the square was two to three times too high. Too low is the cheaper mistake: a file is widened early.
- On two cores, it gave 1,109 at a load of 307, and 1,123 at the 871 that was reached.
- The lab's disks of 20, 40 and 80 MiB/s are estimated as before: 20, 40 and 79 to 81. With nine servers of 40 on two cores, all gave 39, before and after.

**In its one run on 56 VMs it did not bring the estimates down**: they were 253 to 783 MB/s, with a median of 470. Why is not known. A replay had promised more. Over each machine's samples from four of [the runs on 56](runs-on-many-machines.md), which do about 250 MB/s each:

| Run | Reported by the disks: lowest, median, highest | The processors' limit, replayed |
|---|---|---|
| 1 | 179, 407, 658 | 218, 281, 372 |
| 3 | 219, 476, 551 | 246, 304, 477 |
| 6 | 329, 507, 681 | 250, 308, 385 |
| 7 | 259, 497, 662 | 254, 322, 410 |

On the first nine VMs the replay was less even: 243 to 580 at one load, and 389 to 526 saturated. The limit doesn't follow a machine's stolen time (correlations of −0.1 to 0.3),
as the disks' estimates did. A low estimate still counts, but against a lower median, so placement will avoid such a machine less than it did.

**Unequal processors.** Six servers on tmpfs, four with one core and two with three, and 60 files. Three alternating runs, on a busy machine:

| | Before | After |
|---|---|---|
| At 400 MB/s, the small and the large servers' share of their processors | 0.46 to 0.60, and 0.16 to 0.22 | 0.28 to 0.43, and 0.24 to 0.41 |
| Flat out, MB/s | 1,112, 1,337, 1,230 | 1,477, 1,293, 2,399 |

The load follows the processors now. The rates are too noisy to prove a gain.

## What it doesn't measure

- **Small records on few cores.** With records of about 1 KiB, one core is half busy at 10 MB/s and yet reaches 213. The estimate was 43 at a load of 31, 71 at 62, and
  180 flat out. Such a file is widened sooner than it need be.
- **One lease's own limit.** On the VMs a lease stops at 196 MB/s with a third of the processors in use. So the balancer still takes a lasting backlog as saturation.
- **Processor time that isn't the process's:** kernel threads, a hypervisor's steal, and other programs, including other servers. Nor does it know that a server has
  only four threads for the network. Each makes the estimate too high.
- **The link.** Placement doesn't know that one server's is slower than another's. A primary sees all three replicas' times for each batch, which is
  where that figure would come from.
