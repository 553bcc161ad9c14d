# What limits the sustained rate

**Chosen:** a crowd's commit groups start 2 to 6 ms apart, according to how long they take, and the cleaner reads four segments at once. **The target of 80% of the roofline on the defaults is missed, and no rate has yet held for a minute on them.**

## The problem

With chunks of 4 MiB we [held 160 MB/s, and missed at 220](sustained-on-flash.md#runs-with-chunks-of-4-mib), where the cleaner fell behind. Larger chunks did worse, for no known reason, and the default of 64 MiB had never been run.

We used three idle VMs, here called A, B and C. Each had 32 cores and one virtio disk with 79 GB free, which all six servers shared. The switches, the traces and the exact commands are in `scripts/trials/` of commits `2724b985` (A), `ae3991b5` (B) and `0a32a1de` (C).
**Each figure is of one run unless two are given,** and only C ran the final code. Followers checked every record of every sustained run.

## The disk has slow spells

fio made durable writes of 1 MiB at a steady 800 MB/s, with nothing of ours running. These are the MB/s that the device took in each 5 s.

| VM | fio's files | MB/s |
|---|---|---|
| B | 15 GB | 781, 806, 806, 571, 1,038, 804, 804, 662, 936, 812, 803 |
| C | 30 GB | 779, 807, 807, 539, **453, 410, 451, 414**, 1,230, 1,107, 641, **454, 446, 460, 475** |

Our own runs show the same floor on all three VMs. On the defaults, the first slow spell came within about 15 GB, and spells lasted for up to 30 s. Our guess is that the host buffers about 15 GB of distinct blocks, but the two rows above are of different VMs, so they don't prove that.

The roofline is a third of fio's *mean* rate, and was 256 and 360 MB/s in earlier sittings. A load that doesn't slow down keeps its p99 only if it fits the *slowest* spell. At 430 MB/s, even a store with no overhead could take only 143 MB/s, which is 40 to 56% of those rooflines.
Ours writes 3.8 bytes and reads 0.9 for each byte on the defaults. If reads count against the floor, that allows about 90 MB/s, and otherwise 113. Neither rate was tried.

## The defaults

| VM and code | MB/s | The logs were | p99, ms | Bytes written for each byte |
|---|---|---|---|---|
| A, before these changes | 200 | Growing | 162, 21, 2,695, 6,521, 13, 11, for 10 s each | 3.1 to 3.3 |
| B, a draft of them | 140 | Growing | 181, 21, 13, 797, 14, 14, 137, 39, for 10 s each | 3.1 |
| B | 220 | Nearly level | 44, 1,960, 9,437, for 10 s each | 3.5 to 3.6 |
| C, final | 120 | Level | **1,693, over 60 s** | **3.78** |
| C | 160 | Level | 10,519, over 30 s | 3.77 |

Another process made a durable write of 4 KiB every 10 ms. Its writes stalled in the same periods in which our p99 was seconds, and the device mostly took 420 to 570 MB/s in those.

The logs level off at about 60 GB, of which 22 to 27 GB are live, and that leaves 12 GB free. Each store cleans harder once its own dead bytes pass half of the free space, so six stores on one file system keep six times the dead bytes that one store would.
This disk is too small for segments to wait until only [an eighth is live](sustained-on-flash.md#why-the-logs-cant-be-both-small-and-written-once), which would take about 80 GB of logs. That is probably why C missed the target of 3.6 bytes.

A server peaked at 539 and 551 MiB on A and B, in or just after the benchmark's first phase, which runs flat out. It peaked at 397 MiB on C, whose servers give freed memory back once they are past their budget.

## Between the spells, we made too many syncs

These runs have chunks of 4 MiB and level logs, and each window is only 6 or 8 s. The device's figures are from a trace of the block layer.

| VM and code | MB/s | p99, ms | Flushes a second | The device was busy | Servers' CPU, s/GB |
|---|---|---|---|---|---|
| A, groups 2 ms apart | 220 | 529, 483 | 3,228 | 85% | 25, 27 |
| A, 6 ms apart, seldom overlapping, and with a wider window for the cleaner | 220 | 46, 26 | 1,701 | 66% | 19, 21 |
| The same | 280 | 29 | | | 19 |
| B, a draft of the chosen rule | 260 | 21 | 927 | 81% | 18 |
| The same, when a slow spell came | 300 | 3,068, 2,376 | | | 26, 24 |

A's traces were taken at 200 MB/s, as cleaning began, and its logs still gained 0.3 to 0.5 bytes for each byte at 220. A second run on B, which read one segment at a time, met its slow spell at 260 MB/s and had a p99 of 2,218 ms.
We had suspected discards, since the file system is mounted with them. A least-squares fit of the device's busy time gave them 1 to 6% of it in each of five traces.

**The comparison of the final code with the old settled nothing about the p99.** They alternated on C at 240 MB/s, twice each, and that disk was overloaded in all four runs. The old code had 3.2 and 9.6 s, and the new code 3.3 and 17 s. Flat out for 2 s, they took 523 and 743 MB/s.

### How long to pause

A longer pause slows writers that wait for each answer. These are thousands of lone 1 KiB records a second, each beside the old interval of 2 ms on the same VM.

| The interval is | 3,000 writers | 300 writers |
|---|---|---|
| Four times a group's time, up to 6 ms (B) | 202, against 247 | 37, against 56 |
| **Three times, but no longer than it takes for 16 extents to arrive** (C) | 249, against 242 | 56, against 58 |

A crowd has at least 48 files, and writers that wait give each of those an extent in each round trip. So the second rule stops lengthening the interval at a third of a round trip.
The price is the median. At 100 MB/s the draft raised it from 4.7 to 8.0 ms, and the p99 from 9 to 13 ms, while it cut the bytes written from 3.42 to 3.20.

### Reading several segments at once

The cleaner's reads are short and scattered, and each waits behind a commit group. These are its times on C, in ms for each MB that it moved.

| | Reading | Reading and writing |
|---|---|---|
| The old code | 134, 65 | 167, 83 |
| The longer pause alone | 41 | 58 |
| That, and four segments at once | 30, 23 | 44, 55 |

So most of the gain is the pause's, and the rest is small beside this disk's noise. A faster cleaner also takes more from appends during a slow spell. Having it wait until the spell ends is the next thing to try, though the logs would then grow by about 10 GB in each spell.

## CPU, and small records

The servers take 17 to 19 CPU s/GB at 260 MB/s, 19 to 22 at 140, and 26 to 30 at 120 while they clean default chunks. **The targets of 3.5 and 15 are missed.**
At 200 MB/s, before these changes, 61% of the profile was in the kernel, and 23% was switching and waking threads. Copying was 7%, checksums and parity 3%, and no function of ours had 1%.

| Try | Result |
|---|---|
| The event loop sleeps for 0.3 ms, or 1 ms, before it waits, so that one wake-up serves more packets | 35 and 31 s/GB, against 34 in the same short runs at 100 MB/s. The second added 2.5 ms to the median |
| Four threads for each server, and not two | 221,000 small records a second, at 53 s/GB and not 43 |
| Small batches go while another is in flight | 225,000 |
| No pause between groups | 231,000 |

The unchanged code made 198,000 under the profiler on that VM, and 242,000 to 247,000 on the others. So none of these comes near **the target of about 425,000, which is missed**, and none was kept.
