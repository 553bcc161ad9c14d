# What the gateway and Python cost

`scripts/bench-edges [--dir DIR]` gives the same jobs to the Rust client, the Python package and the gateway: append to one file
on 3 chunkservers, then read it back. The gateway gets bodies of 1 MiB on 4 connections. A `lone` writer waits for each record. CPU is
that of the process that holds the client, so the gateway's leaves out its sender's.

These runs were on one machine of 32 cores that was **heavily loaded by other work** (a load average of 100 to 180). Take rates as
rough, and differences within a range as nothing. CPU is steadier: it agrees within about 20% between the two tables.

- The goal was 100,000 small records a second from one Python process. It does about 650,000, for 3 times Rust's CPU.
- The gateway appends small records about as fast as Rust, for twice the CPU. Large ones take it 4 times the CPU, though the Rust
  program sends one buffer over and over, and so is spared the copy that the other two make.
- With no disk to wait for, a lone writer takes about 0.5 ms longer through the gateway, for HTTP and the name lookup. On the disk, that
  is lost in the sync.
- `scan` reads small records at nearly twice the rate of a Python loop.

## On a disk (3 rounds)

| Job | Record | Through | Records a second (range) | MB/s | CPU µs a record |
|---|---|---|---|---|---|
| append | 100 B | rust | 883,220 (808,599 to 1,363,828) | 88.3 | 0.52 |
| append | 100 B | python | 675,911 (483,334 to 706,115) | 67.6 | 1.58 |
| append | 100 B | gateway | 860,763 (778,407 to 950,642) | 86.1 | 0.86 |
| append | 16,384 B | rust | 11,739 (11,674 to 21,577) | 192.3 | 7.76 |
| append | 16,384 B | python | 13,130 (10,543 to 14,980) | 215.1 | 12.93 |
| append | 16,384 B | gateway | 10,175 (6,717 to 12,561) | 166.7 | 28.00 |
| lone | 100 B | rust | 244 (216 to 271) | 0.0 | 114.09 |
| lone | 100 B | python | 282 (271 to 320) | 0.0 | 132.22 |
| lone | 100 B | gateway | 261 (237 to 281) | 0.0 | 295.00 |
| read | 100 B | rust | 5,141,561 (4,639,042 to 7,855,210) | 514.2 | 0.18 |
| read | 100 B | python | 2,324,789 (1,872,962 to 2,655,417) | 232.5 | 0.42 |
| read | 100 B | gateway | 4,741,076 (3,307,530 to 5,134,579) | 474.1 | 0.24 |
| read | 16,384 B | rust | 68,622 (62,318 to 73,012) | 1,124.3 | 11.21 |
| read | 16,384 B | python | 68,417 (61,941 to 89,172) | 1,120.9 | 8.00 |
| read | 16,384 B | gateway | 43,300 (38,736 to 47,228) | 709.4 | 20.00 |
| scan | 100 B | python | 3,984,645 (2,776,376 to 4,983,739) | 398.5 | 0.19 |
| scan | 16,384 B | python | 61,852 (61,825 to 70,542) | 1,013.4 | 8.50 |

## In memory (`--dir /dev/shm`, 5 rounds)

| Job | Record | Through | Records a second (range) | MB/s | CPU µs a record |
|---|---|---|---|---|---|
| append | 100 B | rust | 1,105,018 (994,125 to 2,147,446) | 110.5 | 0.49 |
| append | 100 B | python | 655,228 (573,452 to 760,011) | 65.5 | 1.60 |
| append | 100 B | gateway | 1,016,492 (900,380 to 1,152,270) | 101.6 | 1.06 |
| append | 16,384 B | rust | 28,725 (23,040 to 32,714) | 470.6 | 7.18 |
| append | 16,384 B | python | 28,670 (18,857 to 31,053) | 469.7 | 12.75 |
| append | 16,384 B | gateway | 21,631 (16,312 to 31,152) | 354.4 | 31.00 |
| lone | 100 B | rust | 2,013 (1,842 to 2,179) | 0.2 | 94.12 |
| lone | 100 B | python | 1,906 (1,789 to 2,431) | 0.2 | 111.19 |
| lone | 100 B | gateway | 937 (781 to 1,016) | 0.1 | 260.00 |
| read | 100 B | rust | 5,929,174 (5,344,879 to 6,720,661) | 592.9 | 0.18 |
| read | 100 B | python | 2,288,201 (1,874,676 to 2,567,205) | 228.8 | 0.44 |
| read | 100 B | gateway | 4,173,281 (3,571,491 to 4,619,455) | 417.3 | 0.24 |
| read | 16,384 B | rust | 51,609 (36,043 to 66,976) | 845.6 | 12.70 |
| read | 16,384 B | python | 76,955 (55,516 to 97,324) | 1,260.8 | 8.25 |
| read | 16,384 B | gateway | 46,909 (40,325 to 66,833) | 768.6 | 19.00 |
| scan | 100 B | python | 4,169,953 (3,876,951 to 5,613,956) | 417.0 | 0.20 |
| scan | 16,384 B | python | 61,271 (55,465 to 97,640) | 1,003.9 | 10.20 |
