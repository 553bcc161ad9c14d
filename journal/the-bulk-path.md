# The bulk path

## The problem

On tmpfs and twelve cores, the servers held 1,300 MB/s and were full near 1,450. The aims were 1,750 MB/s, and the chunkservers' CPU at 400 MB/s within 1.6 times [the skeleton's](engine.md).
**This work meets neither.** It saves about 5% of the servers' CPU, and 1,750 needs about 20%. Offered 1,750 MB/s for 9 s, a build with three more switches than were kept acknowledged 1,468. No rate was held for a minute, and the CPU at 400 MB/s wasn't measured again.

## Where the CPU goes

This is 3 s of the chunkservers at an offered 1,300 MB/s, on an idle EPYC VM, with thin LTO and the first two changes below. They took about 7 s/GB, and made 20,000 context switches and 12 page faults a second.

| For each byte of payload | Times | Share of the CPU, % |
|---|---|---|
| The kernel copies it into tmpfs | 3 | 14 |
| The kernel copies it into a socket, and out of one | 3 and 3 | 8 and 7 |
| We checksum its frame, and its sector with the parity | 3 and 3 | 3.4 and 3.6 |
| We copy it | Under 1 | 3 |
| The rest of TCP, with the wake-ups that it makes | | 18 |
| The rest of the kernel, which is mostly tmpfs's pages and switching threads | | 18 |
| The rest of our code and its libraries, in which no function has over 1% | | 24 |

So the nine copies and six checksums that the design needs are 36%, or 2.5 s/GB. No byte is checksummed twice for one purpose, and the primary decodes only packs. The coordinators took 0.15 to 1.1 s/GB more.

## What was kept

| Change | Its own gain |
|---|---|
| **Thin LTO in the release profile** | 6% (10.0 against 10.7 s/GB) in one pair of runs at the same time. That build also gave the data path's crates one codegen unit each, which wasn't kept, since it seemed to lengthen the build. On the EPYC, that setting alone left 3.2 s/GB in user space, and with LTO 2.3 to 2.7 |
| Each range of the heap is moved to a huge page once. Every request interrupts all cores, even for a range that has been moved | 1.9% of one profile before, and 0.8% of another since. By turns on one cluster, 6.8 against 7.0 s/GB, which is within the noise |
| A long append whose first 64 KiB have arrived is read straight into its own buffer | A read and a copy less, which had 0.5 to 1% of the profile. By turns, nothing measurable |
| A read that is one piece from the disk is its own reply | A copy less. It wasn't timed |
| On tmpfs a second write to a segment sleeps, where the kernel had it spin | 0.3% of the profile above. It wasn't timed, and does nothing for a real disk |

With LTO, a clean build of `tallyfs` took 2,900 CPU seconds, against 2,600 for one with line tables and no LTO, and each further program repeats the link. So the test suite, the mutants and `cargo xtask sim` turn it off. **The suite therefore tests packages that lack it.**

These pairs ran `ebff6e3a` and `cc6ba4b5` at the same time on the same three cores of a very busy Xeon, each with three servers at 70 MB/s, for about 17 s. The later commit also has other work on small records. Every record was verified.

| Load | The servers' CPU before, s/GB | After | Ratio |
|---|---|---|---|
| 20 files, records of 1 to 256 KiB | 15.5, 16.0 | 14.9, 15.2 | 0.96, 0.95 |
| The same with `--secure` | 17.3, 17.8 | 16.9, 16.3 | 0.97, 0.91 |
| 7 files, records of 100 kB | 11.2, 9.9 | 10.2, 9.6 | 0.91, 0.97 |
| 60 even files, records of 4 to 32 KiB | 15.5, 15.8 | 14.7, 15.3 | 0.95, 0.97 |
| The earlier build against itself | 12.9 | 13.2 | 1.03 |

## What wasn't kept

Commit `d84d54aa` has the scripts and the switches, under `try/`. The switches took turns on one cluster of three servers at 280 MB/s on that Xeon, nine times for a second each. A cell gives the medians in s/GB, and differences under 5% are noise.

| Try | With, and without | |
|---|---|---|
| Sending batches with `vmsplice` and `splice` | 6.1, 6.1. At the same time, 9.8 and 8.4 | Alone, it halves a sender's CPU for writes of 192 KiB. Ours are shorter and in pieces, and the trial kept 10 MiB for each connection. It can't serve TLS, and a buffer would have to outlive a broken connection |
| The code in huge pages. A server runs about 300 pages of its 78 MB | 6.4, 6.8, and then 6.1, 6.1. At the same time, 9.0 and 9.3 | Not proven. It costs 8 MB or more, and nine bits of the program's random address |
| Secondaries cache nothing, and the cache is 8 MiB | 6.7, 6.6. At the same time, 8.6 and 8.8 | We had expected warm buffers to speed the kernel's copies up |
| A cache of 16 MiB | 5.7, 6.1, and then 6.6, 6.6 | |
| Long batches in bundles | 6.7, 6.8 | As [before](engine.md) |
| Groups 4 ms apart | 6.9, 6.8 | |
| **Turns of 2 ms** | 6.4, 6.8 | The likeliest next gain, for servers that are nearly full. It adds 3 ms to an append, and we had no clean run at the limit |

**Our one sitting on the EPYC was spoiled.** Fifteen switches took turns at 1,300 MB/s, which is too near the limit. The cluster fell behind and never caught up, so its windows ran from 6.2 to 16.6 s/GB and rank nothing.
In one profile of that run, 58% of the samples were in the log's writes. The log was growing into memory that the VM had never touched, which we take to be the cause. Another such sitting should fill and free the memory first, and offer 1,000 MB/s.

## What stands in the way

With its copies and checksums alone, the design would fill twelve cores at about 4,500 MB/s. The other 64% is spread over each message, each wake-up and each page of tmpfs, and no part of it that we can remove has over 3%.
Even at 1,750 MB/s, a primary gets only six records in a turn, from 32 connections and for several peers, so a turn shares few system calls. What is left is longer turns near the limit, and the skeleton's shape. We didn't try io_uring, followers that subscribe, or fat LTO.
