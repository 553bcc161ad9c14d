# What wide files cost six servers on one disk

**The aim,** that nothing in `scripts/bench` is slower than at `15503e8`, **is not shown to be met.** lone's median append was 26% slower in the one quiet sitting, and we didn't find why.
A change of leader stalled appends, which is mended. No median throughput is more than 3% lower.

## The sitting

`15503e8` ran in turn with `12061af` plus the change of `86e2eec`, three times each, on an otherwise idle 32-core EPYC VM. The host held the VM's CPUs back for 17, 72 and 58 s in all during the older commit's
runs, and for 33, 34 and 15 s during the newer one's, which favours the newer. The windows are seconds long, so the figures on the disk are bursts, and orchard's are partly of a cluster starting up: its gain is no claim.
Every run read every byte back, with no error. The three faults ran in memory.

| | `15503e8` | Wide files | Ratio of medians |
|---|---|---|---|
| **orchard**, MB/s | 416, 383, 389 | 438, 508, 443 | 1.14 |
| p99, ms | 997, 899, 1,022 | 587, 807, 1,284 | 0.81 |
| Servers' CPU, s/GB | 30.1, 23.4, 24.1 | 14.1, 10.1, 19.8 | 0.59 |
| Read back, MB/s | 5,187, 3,738, 4,272 | 5,539, 5,607, 5,098 | 1.30 |
| **orchard in memory**, MB/s | 987, 1,816, 2,192 | 1,487, 1,962, 2,271 | 1.08 |
| p99, ms | 459, 238, 140 | 379, 252, 226 | 1.06 |
| Servers' CPU, s/GB | 24.9, 9.6, 8.6 | 15.7, 11.7, 10.1 | 1.22 |
| Nodes' memory, MB | 1,205, 1,115, 1,089 | 1,248, 1,226, 1,253 | 1.12 |
| Read back, MB/s | 6,783, 5,447, 6,070 | 7,247, 6,707, 6,938 | 1.14 |
| **hot**, MB/s | 670, 561, 604 | 588, 589, 595 | 0.98 |
| Servers' CPU, s/GB | 3.98, 4.56, 4.37 | 4.55, 4.11, 4.11 | 0.94 |
| Read back, MB/s | 1,832, 1,639, 1,749 | 1,630, 1,920, 1,775 | 1.01 |
| **hot in memory**, MB/s | 1,375, 1,294, 1,337 | 1,302, 1,274, 1,367 | 0.97 |
| Servers' CPU, s/GB | 4.73, 4.99, 4.92 | 5.1, 5.1, 4.75 | 1.03 |
| Read back, MB/s | 1,728, 1,641, 1,715 | 1,626, 1,630, 1,841 | 0.95 |
| **small**, MB/s | 239, 184, 191 | 204, 176, 207 | 1.07 |
| Servers' CPU, s/GB | 38.0, 42.8, 42.3 | 43.1, 45.1, 40.8 | 1.02 |
| Client's CPU, s/GB | 18.6, 21.2, 20.8 | 21.3, 22.6, 20.2 | 1.03 |
| Read back, MB/s | 3,625, 2,709, 2,928 | 3,175, 2,563, 3,341 | 1.08 |
| **small in memory**, MB/s | 499, 409, 373 | 406, 433, 486 | 1.06 |
| Servers' CPU, s/GB | 31.4, 33.2, 35.0 | 34.3, 34.0, 32.9 | 1.02 |
| Client's CPU, s/GB | 17.7, 18.4, 19.9 | 19.0, 18.7, 18.3 | 1.02 |
| Read back, MB/s | 5,115, 3,920, 4,372 | 4,737, 4,659, 4,850 | 1.08 |
| **lone**, p50, ms | 0.62, 0.66, 0.65 | 0.83, 0.78, 0.82 | 1.26 |
| p99, ms | 1.64, 1.54, 1.66 | 1.97, 1.89, 2.10 | 1.20 |
| Servers' CPU, s/GB | 168, 179, 174 | 227, 211, 224 | 1.28 |
| Client's CPU, s/GB | 16.0, 16.7, 17.3 | 22.5, 20.8, 23.1 | 1.34 |
| Read back, MB/s | 1,002, 1,047, 1,054 | 892, 923, 819 | 0.85 |
| **ladder**, p99 at 100 MB/s, ms | 7.4, 7.6, 9.0 | 7.7, 8.8, 8.3 | 1.10 |
| p99 at 200 MB/s, ms | 9.7, 11.6, 11.3 | 11.1, 14.6, 12.2 | 1.08 |
| Servers' CPU, s/GB | 20.9, 21.7, 21.7 | 21.6, 23.0, 22.3 | 1.03 |
| **kill**, longest append, ms | 17.3, 13.9, 16.3 | 14.5, 13.4, 14.9 | 0.89 |
| p99, ms | 3.26, 3.55, 2.91 | 2.50, 2.72, 2.97 | 0.83 |
| **pause**, longest append, ms | 183, 190, 153 | 183, 159, 156 | 0.87 |
| p99, ms | 139, 146, 108 | 140, 113, 112 | 0.81 |
| **kill-leader**, longest append, ms | 10.0, 10.9, 5.9 | 122, 19.7, 19.8 | 1.97 |
| p99, ms | 2.53, 2.43, 2.44 | 73.3, 8.6, 7.0 | 3.53 |
| Servers' CPU, s/GB | 16.9, 18.1, 17.4 | 19.2, 21.5, 18.7 | 1.10 |

The nodes' memory was 2 to 12% higher in most workloads, and 20% after a change of leader. The ladder wasn't climbed to its top.

    scripts/bench orchard --warmup 1 --seconds 2                  # and hot and small; each also with --dir /dev/shm, where small had 2 and 3
    scripts/bench lone --warmup 7 --seconds 3
    scripts/bench ladder --rate 100,200 --warmup 1 --seconds 2
    scripts/bench kill --dir /dev/shm --warmup 1 --seconds 4 --fault-at 1s   # and pause and kill-leader

All that follows is from another 32-core VM, with a load average of 35 to 85. There was no second quiet sitting.

## kill-leader: a new leader widened the file

The log showed a split 120 ms after the election, though nothing should be split on one device. A disk that had yet to report to the new leader counted as a device of its own, so for a moment one disk looked like several
with room to spare. Such a disk now adds no device to its machine (`a56f02a`). The two builds ran side by side:

| | Runs with a split | Longest append, ms |
|---|---|---|
| Before | 6 of 6 | 26, 30, 41, 74, 80, 113 |
| After | 0 of 6 | 10, 12, 12, 14, 15, 17 |

In earlier runs there, `15503e8` gave 11, 18 and 18, and the unmended code 19, 22, 105, 124 and 136.

## lone: slower in the sitting, and nowhere else

All three pairs agree, and the ranges are far apart, so we don't take it for chance. The busy VM doesn't show it:

| p50, ms | `15503e8` | Wide files |
|---|---|---|
| On the disk, side by side | 1.43, 0.92, 0.73, 0.94, 0.55 | 1.36, 0.88, 0.75, 0.90, 0.55 |
| On the disk, in turn | 3.95, 1.40, 3.96, 1.90 | 0.72, 0.68, 3.23, 0.90 |
| In memory, side by side | 0.18, 0.19 | 0.20, 0.19 |
| In memory, in turn | 0.27, 0.31, 0.28 | 0.25, 0.35, 0.23 |

An append makes the same writes and syncs in both, and the same context switches to within 2%. The lease doesn't move, and the journal's segments are as large, which were our guesses. In the sitting the client's CPU for each record rose
as much as the servers', though its work hardly changed. That suggests dearer wake-ups of idle cores, which a busy machine would hide. It needs `perf sched` on an idle one.

## Small records: the cost is in rpc, and is spread thin

[The limits](cost-of-the-limits.md) had seemed to cost 5 to 11% of the servers' CPU. The sitting's pairs gave 0.94 to 1.13, with medians 2% apart. Side by side at 50 MB/s, the servers took 0.99 and 1.04 of what `15503e8` took,
and the client 0.99 and 1.10. In the second pair's profile the chunkservers had 6% more samples, and no function's share grew by more than half a percent, renames aside. The largest were the charge for a reply, queueing the reply, copying, and the two `append`s.

Under cachegrind, at 2 MB/s on three servers, a record took these instructions in the chunkservers. It is one run of each, and the totals depend on how the records fell into batches.

| | `15503e8` | `8c6ab83` | `12061af`, with rare paths boxed |
|---|---|---|---|
| rpc | 2,130 | 3,440 | 3,490 |
| Copying memory | 2,950 | 3,890 | 3,630 |
| The allocator | 1,370 | 1,290 | 1,200 |
| chunkserver | 1,570 | 1,750 | 1,650 |
| store | 1,250 | 1,220 | 1,300 |
| In all | 37,700 | 38,100 | 43,100 |

**Boxing the rare paths lost** (`86e2eec`, removed by `92f3fe2`). Every request allocates a future with room for a refusal, a wait for memory and a payload's timer, and moves a charge with room for a reservation. With those boxed, the servers'
CPU beside `8c6ab83` was 0.95, 0.95 and 0.96, which looked like a gain. With the two builds started in the other order it was 1.03, 1.01 and 1.01. **Swap the order** when measuring side by side.

The client's senders for each lease have about 2% of its profile more than the one sender had. They were left as they are.

## A second sitting, for lone

`15503e8` ran in turn with `e8b4f9d`, three times each, on an otherwise idle 32-core VM. This time lone's median was 6 to 7% slower, and the ranges overlap. The cause is still not known.

| p50, ms | `15503e8` | `e8b4f9d` |
|---|---|---|
| In memory | 0.32, 0.40, 0.35 | 0.37, 0.39, 0.36 |
| On the disk | 0.69, 0.64, 0.75 | 0.74, 0.76, 0.67 |

## The floods miss their limits

Each ran once at `8be0507` on an idle VM, with no violation of safety, and neither miss has been traced.

| Scenario | Missed | Limit |
|---|---|---|
| `speed/flood`, on a disk that three other scenarios had just used | The quiet file's p99 was 308 ms, and 0.01% was stored twice with no failover | 250 ms, and none |
| `speed/flood-slow-disks`, where the load generator was a limit | The quiet file's p99 was 252 ms | 250 ms |

`speed/flood` was in the second sitting too, but a limit of a minute cut five of its six runs short. The one that ended was of `15503e8`, and passed at 169 ms.
