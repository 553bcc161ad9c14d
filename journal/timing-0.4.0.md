# Timing 0.4.0

**The sitting gave no sustained rate for the final build on tmpfs.** [The report](../docs/performance.md) has its figures. This page says how they were taken, and what went wrong.

## The method

We had one VM with 32 EPYC cores for 25 minutes, of which the builds of `e689eeae` and `7c8f7889` took five and a half. To fit, runs on tmpfs took cores 0 to 23 while runs on the disk took the rest.
So the load had twelve cores and not twenty. 64 GB of memory was touched first. After a miss, the next run of that kind took a lower rate.
`small` and `kill` ran for 5 s, and `lone` for 3. `sustained` had 30 s of warm-up, and 50 for 0.3.0. The steps at 400 MB/s followed the minute.

| On tmpfs, in order | MB/s | p50 and p99, ms | Servers' CPU, s/GB | Seconds stolen from the VM |
|---|---|---|---|---|
| 0.3.0 | 700 | 8.8, 47 | 14.3 | 1 |
| `e689eeae` | 1,300 | 257, 7,741 | 8.2 | 3 |
| With TLS | 1,000 | 9.8, 54 | 10.8 | 3 |
| With text | 1,400 | 5.7, 9.7 | 4.8 | 2 |
| 0.3.0 | 700 | 8.0, 49.8 | 14.2 | 1 |
| `e689eeae` | 1,140 | 9.5, 72 | 8.4 | 112 |
| With TLS | 850 | 73, 22,430 | 11.6 | 827 |
| 0.3.0 | 700 | 122, 11,190 | 14.3 | 420 |
| `e689eeae` | 1,000 | 16, 195 | 8.5 | 600 |

The third run with TLS, two with text and `two-rules` didn't fit.

## What went wrong

- **The host grew busy halfway,** and the VM's cores waited 2,004 s in the last 511 s. Even 0.3.0 then fell behind.
- **We began at the highest rate that had ever held,** under harder conditions than it had held in. 0.3.0's p99 was also about a third higher here than in that sitting, which points at the VM or at its sharing. But the host wasn't busy then, so a regression isn't ruled out.
  The next sitting should alternate `ebff6e3a` with the final build at 1,150 and 1,300 MB/s, with nothing else on the VM.

## The disk

The paced roofline first filled its files flat out, and then missed at 135 MB/s (675 ms). With 40 s of warm-up it missed at 100 (57 and 124 ms). We guessed that the host was still writing the fill back, so it now fills at its own pace.
It then held 100 MB/s once, and missed that beside a build (241 ms) and on a busy, shared machine (192 ms), so the guess isn't proven. Over only 6 GB, that machine held 250 MB/s for 30 s.

There, on three cores, `ebff6e3a` had p99s of 35, 42 and 64 ms at 100 MB/s, in one run whose last minute was cut short. It wrote 3.15 bytes for each.
While its log grew it wrote 3.23 at 60 MB/s, 4.05 at 30 and 5.34 at 10. By our reading, that is each group's parity and padding, and the filler ahead of short groups.
Under `two-rules` it drained nothing, and its logs levelled off at 25 GB, which is what 55 MB/s writes in the longer rule's time. We changed nothing in the store, and **didn't find why it misses at 100 MB/s where the roofline held.**
