# What the limits and the disk watchdog cost

**Found:** little, but small records cost about 8% more CPU. The bounds on clients, the binding of writer ids and the watch on
hung disks all touch the append path, so `13ae65b`, which has them, ran in turn with `15503e8` on an otherwise idle 32-core VM.

| | `15503e8` | `13ae65b` |
|---|---|---|
| orchard in memory, MB/s | 2,567, 2,803, 2,833 | 2,792, 2,778, 2,583 |
| Its servers' CPU, s/GB | 9.2, 8.0, 8.2 | 8.2, 7.9, 8.3 |
| small in memory, MB/s | 556, 472, 590 | 548, 418, 517 |
| Its servers' CPU, s/GB | 29.5, 31.1, 28.8 | 30.9, 33.7, 31.9 |
| `speed/flood` on the disk, MB/s | 466, 446, 445 | 421, 429, 445 |
| Its quiet file's p99, ms | 155, 189, 206 | 162, 97, 179 |
| `speed/flood-slow-disks`, MB/s | 219, 218, 215 | 216, 212, 214 |
| `speed/kill` in memory, longest stall, ms | 85, 57, 68 | 63, 72, 74 |
| `speed/pause` in memory, longest stall, ms | 198, 195, 180 | 183, 193, 194 |

Small records cost 5 to 11% more CPU in each pair, and the flood's rate was up to 10% lower. Neither was traced then; the CPU [has been since](one-disk-with-wide-files.md). The host held the VM's CPUs
back for 269 s in all during the second of the newer commit's runs, and for at most 41 s in the others. These clusters were open, so no writer id was hashed.

    scripts/bench orchard --dir /dev/shm --warmup 1 --seconds 2       # and small
    target/release/tallyfs-lab run testing/lab/scenarios/speed/flood.toml
