# The baseline

There are two marks to measure against. **The newer is `15503e8`**, from before the limits on clients and wide files. It lost nothing under
any fault tried, and [docs/performance.md](performance-until-0.1.0.md) at that commit has its figures. The rest of this page is about
the older mark, the baseline.

Commit `86d79ff3ef15c5d635f4b747c43d92192b80017c` worked from end to end, and nothing in it had been tuned. Every gain is
reported against it. It writes each batch to the chunk's own file, and syncs that file.

## The machine

An otherwise idle VM: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one virtio disk with ext4 (made without a journal).
Six chunkservers, five coordinators and the load generator share it. Its host has other tenants, and the disk's speed
drifts by a third from one minute to the next, so compare only runs that alternate.

## The figures

Three runs, with 64 MiB chunks. They are short, and so mostly inside the disk's burst. Every byte was read back.

| Workload | Median | Range | Also, as medians |
|---|---|---|---|
| ladder, best rate with p99 within 50 ms | **200 MB/s** | all three | p99 is 9 ms at 100 MB/s, 17 at 200, 248 at 300 and 325 at 400 |
| orchard | **487 MB/s** | 401 to 552 | p50 244 ms; server CPU 17.9 s/GB; read back at 4,890 MB/s |
| hot | **510 MB/s** | 450 to 616 | p50 44 ms; server CPU 5.3 s/GB; one reader gets 1,350 MB/s |
| small | **18,700 records/s** | 18,600 to 20,700 | p50 152 ms |
| lone, p50 | **1.03 ms** | 0.90 to 1.22 | p99 1.47 ms |
| kill, longest stall | **18 ms** | 13 to 19 | p99 5.3 ms |
| pause, longest stall | **307 ms** | 306 to 313 | p99 298 ms |
| kill-leader, longest stall | **7 ms** | 7 to 8 | p99 3.4 ms |

    scripts/bench ladder --rate 100,200,300,400,500,600 --warmup 1 --seconds 2
    scripts/bench orchard --warmup 2 --seconds 4
    scripts/bench hot --warmup 1 --seconds 3
    scripts/bench small --warmup 1 --seconds 3
    scripts/bench lone --warmup 1 --seconds 2
    scripts/bench kill --warmup 1 --seconds 4 --fault-at 1      # and pause, and kill-leader

Commit `f0d2bc18f76e`, a few dozen later and with the same write path, ran in turn with it and was no different: 200 MB/s,
468 MB/s, 481 MB/s, 19,300 records/s and 1.09 ms.

## What bounds it

The number of requests that the disk takes. In `small`, `/proc/diskstats` counted 140,000 writes in about 4 s, with only
630 MB in them, and 2,700 flushes. The kernel shares the flushes well, but each file's sync is still a request for its data
and another for its inode. The ladder meets the same wall between 200 and 300 MB/s. [write-path.md](write-path.md) goes on
from here.
