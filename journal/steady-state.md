# The steady state: draining from memory, and writing once on flash

**Chosen:** a spinning disk drains from memory in long writes, and flash leaves long extents in its log. [The format's reference](../crates/store/README.md#writing-once) has the rules.

## The problem

The headline of 550 MB/s was a burst of two seconds, which ended before the drain began. With the drain at work, even 60 MB/s missed a p99 of 50 ms, the disk took 6.2 bytes for each byte appended,
and three modelled spinning disks sustained 12 MB/s. The drain read each segment back, and then wrote and synced a little of every replica in it.

## Measuring it

`scripts/bench sustained` came first. Three things about it weren't obvious.

- With 300 files of unequal popularity, the coldest takes minutes to fill a chunk, so the stored bytes would grow for that long. Giving each file a different fraction of a chunk beforehand makes deletion steady at once.
- A follower that lags would lose records to the retention rule, and an overloaded step would then pass for a loss. So the rule is lifted while one lags.
- **The first roofline was wrong.** fio overwrote 3 GB at 2,040 MB/s on a virtual disk that, in the same run, fell to a level 390 MB/s once tens of gigabytes had been written. The host probably cached the small file. fio now covers 30 GB, as the workload does.

## The options

A prototype gave these figures, flat out and with no followers, on a busy machine. Each row is that change alone.

| | MB/s, real disk | MB/s, three modelled spinning disks | |
|---|---|---|---|
| Read each segment back | 226 | 12 | Kept for restarts, and for bursts that overflow memory |
| The same with direct writes | 187 | | No gain by itself |
| Drain from 256 MiB of memory | 388 | 34 | Chosen for disks that seek |
| Long extents stay in the log | 853, but 282 under retention | 57 to 65 | Chosen for flash. A spinning disk then reads small files ten times slower |

### Hot and cold files share segments

A segment's hot bytes die within seconds, and its cold ones minutes later. These were reasoned about, and only the last was built.

- **Punching holes** frees space with no copying. But it takes a call for each extent, and a file with holes can't be recycled for [one sync](one-sync-for-each-group.md).
- **A second head for cold files** keeps segments pure, but doubles the syncs, and a start would have to judge two torn ends.
- **Draining cold replicas from memory** writes a fifth of the bytes twice, even where retention is a day and they would have died with their neighbours.
- **Waiting.** A segment is left until a sixteenth of it is live, or until the disk needs the space. What is left then goes to the replicas' own files, so no byte is ever moved twice.

Two costs of the prototype were found by reading, and their shares weren't measured. A forced drain let appends add only as many bytes as it had *copied*, though it freed several times as many. And each nearly dead segment cost a sync for each cold replica.
Now appends are credited with what is freed, and neighbouring segments are drained together.

### Taking the index out of memory

16 TB in extents of 50 kB would take 5 GB of memory, and a start would read 9 GB of indexes. Exact counts of live bytes, kept on the disk, would have made every miscount a loss.
So the counts are only estimates, and nothing is freed on their word: a segment first leaves the shelf, by having its own index read. The lists are a cache of the indexes, and a damaged one is rebuilt from those.

### Telling flash from a spinning disk

The kernel's `rotational` flag is set on virtio disks. The time of a sync misleads both ways, since a RAID controller's cache is quick and a cheap SSD is slow. A read's time alone is mostly queueing on a busy disk.
So the store pauses its own work and reads one block twice, and only a slow first read with a quick second one counts as a seek.

## What it gained, and what it didn't

[The performance report](performance-during-0.2.0.md) has the runs. The changes were timed together, and with recycled segments, so only the prototype's figures above are of each alone.

- At 100 MB/s the p99 fell from a median of 106 ms to 10, but the log hadn't levelled off in 150 s, so that is no sustained rate. In an overloaded run the logs reached 70 GB before the store cleaned anything, which suggests that the bytes were still live.
  Our guess is that the first phase, which runs flat out, makes files wide, and that retention then waits for their leases. With chunks of 4 MiB, one window of 4 s was level at 256 MB/s, with 3.06 bytes written for each.
- At 100 MB/s a commit group holds about one record, so parity, padding and filler probably account for most of the 4.7 bytes. At 319 MB/s it was 3.11, with the log growing.
- A profile at 120 MB/s, on tmpfs and a busy machine, is flat. The kernel's allocation of pages has 8%, copying in user space 5%, the sockets' copies 6%, parity 2% and checksums 2%.
- **A wrong guess:** probes rested for 200 times as long as they took. On a throttled disk that was minutes, and flash went unrecognised. They now rest for a second at most.
- Where 900 short-lived files share the memory, a run is only about 300 kB, and writing it costs about what a segment's share did. Crediting the forced drain with freed bytes, and sharing more syncs, gained nothing that could be measured there.
- One cold reader on flash got 150 MB/s in a single run on a host that was short of CPU, where its scenario demands 500. That hasn't been repeated or traced.
