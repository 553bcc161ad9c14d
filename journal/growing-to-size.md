# What grew badly at 4,000 servers and 47 million chunks

`tallyfs-lab scale` took the figures here. Until [the quiet machine](#misses-that-were-the-machines), that was on a 32-core VM that other work kept at a load average of 35 to 165.
[runs-at-scale.md](runs-at-scale.md) has the final ones. Befores and afters are from different moments, so trust the CPU costs more than the times.

## A quorum round for every heartbeat

A heartbeat renews leases, so it is answered only after a quorum round that began after it arrived. Rounds were shared only by those who
happened to wait together, and at 1,000 a second almost nobody did. Five coordinators with nothing to do used 0.7 cores.

Nobody waits for a routine heartbeat, and a renewal counts from when it was asked for. So it now waits up to 20 ms for somebody else's round
before it asks for one. One from a server with a lease that is being announced, handed over or ended asks at once. The rule is the same, and
only the moment of asking moves. A least gap between all rounds was rejected on paper: it would slow every look-up and grant.

| The coordinators at rest, in cores | Before | After |
|---|---|---|
| 1,000 real servers | 0.69 to 0.74 | 0.16 |
| 4,000 fake chunkservers | 0.69 | 0.28 to 0.35 |

## Loading the table

A restart of all five members took 8.4 s, too near the 10 s that leases last. A third of the profile was decoding rows from varints, and 8%
was counting each row against its three disks. Pages are now fixed-width words, with what a lease's chunks share written once, and they are counted
a lease at a time. Plain 40-byte rows were rejected on paper: they would have made the file larger, and a cold start reads all of it.

| | Before | After |
|---|---|---|
| The snapshot | 1,221 MB | 767 MB |
| All members killed, until a new client appends | 8.4 s at load 68 | 5.4 s at load 60, 4.6 s at 48, 6.7 s at 125, and 8.5 s at 83 with a million files as well |
| A wiped member votes again | 26 s at load 98 | 12 s at load 126 |

What is left is mostly page faults. Huge pages (`MIMALLOC_ALLOW_THP=1`) looked like the cure, and weren't: 6.1 and 4.4 s with them, 4.6 s
without, and 4 B more for each chunk. With the snapshots out of the page cache, five members on one crowded disk took 12 s in two runs of three.
Reading ahead, and loading on several threads, would be the next things to try.

## A flood of look-ups held up seals

With 2,750 look-ups outstanding and too little CPU for them, a lease took 100 to 480 ms at the median, two or three times as long as a look-up. Each
round woke them all, and every step of a grant queued behind the lot. Now 256 are let in at a time, and the rest wait asleep. A lease then took 19 ms
while a look-up took 37. That run also had 100 hand-overs a second where the earlier ones had 500, so not all of the gain is the limit's.
The price is a ceiling of 256 look-ups for each quorum round, which is 50,000 a second if members are 5 ms apart.

## A fleet that is all excluded

Leases slowed from 3 ms to 56 and stayed there, with cores to spare. We first blamed the machine, and then repair. `perf` showed `getrandom`. The
measurement timed seals by reporting the failure of 100 servers a second, so in a few minutes all 4,000 were excluded. Placement then weighed every one of them three
times, with a system call each, under the lock that heartbeats need. A storm in the network could bench a real fleet too, so placement now weighs
a sample of 32 to 63. The measurement was also wrong to do that, and now moves leases as a client does, which excludes nobody.

## Misses that were the machine's

Three goals were missed on the busy VM, and we expected to find a lock or a scan behind each. The same code on a quiet one met them all at the first try.

| | Busy | Quiet |
|---|---|---|
| Lease and seal p99, during a snapshot | 25 and 32 ms | 12 and 18 ms |
| During a rack's loss | 111 and 136 ms | 11 and 13 ms |
| A cold restart | 5, 12 and 12 s | 5.2 s |
| Look-ups a second | 6,500 to 51,000 | 55,000, all that were offered |

So nothing was changed for them. A profile during a rack's loss has a fifth of the leader's time in the replication scan, on its own thread, and nothing else above
5% but the network and that scan's random numbers. The longest piece of work that we found on the serving threads is repair's snapshot of the disks, about 6 ms four times a
second, of which 4 hold the server registry. It fits a p99 of 10 ms at rest, and is the first thing to move if that must come down. A profiler is load too: with `perf`
copying stacks on an 8-core VM, the rack's p99s were 30 and 36 ms.

## An idle server's memory is mostly the program

`ps` showed up to 16.9 MiB for the largest of 1,000 servers, and 17 to 18 on the busy VM. Only 2.5 to 4.5 were its own. The kernel maps 64 KiB around each page of code that is
touched, so what counts is how scattered that code is.

| One of six servers, after an append | Code in the program | Resident code | `ps` |
|---|---|---|---|
| Before | 24.3 MB | 8.3 MiB | 14.5 MiB |
| Thin LTO and 4 codegen units, which we had expected to do it | 23.0 MB | 7.7 MiB | 14.1 MiB |
| Both kinds of node started through a boxed future | 24.4 MB | 6.1 MiB | 12.5 MiB |

A map of the resident pages showed why. An `async fn` is compiled in the crate that awaits it, so Raft and the chunkserver were both compiled in the binary's crate,
shuffled together over 7 MB. A function that returns a box keeps its code at home. Boxing only the coordinator gets all but 0.7 MiB of the gain. Dropping the
program's pages with `madvise` after the start was rejected on paper: it would change the figure, and free nothing.

A server that had been busy also kept its peak for good: the largest had 41 MiB at the end of a load, and 100 s later. With `MIMALLOC_PURGE_DELAY=0` it had 18, so that
is the allocator, which returns memory only while it is being asked for more. That setting would cost a busy server a page fault for every buffer. Prompting
the allocator every 10 s, from the main thread, helped less than we hoped: 30 MiB became 27 in half a minute.

The log made it worse, and we suspected its cache and its huge-page buffers. But the cache empties in 10 s, and the buffers held 2 MiB. The rest was free pages in the threads' own heaps. In a debugger, calling `mi_collect`
on the main thread took an idle server's own memory from 23.2 MiB to 19.8, and calling it on every thread to 3.3. The disk threads never exited, because an idle disk's pings went round them all.

Now a network thread collects its own heap every 2 s, as it parks, and a disk thread exits after 2 s without work. Every 4 s the main thread returns the free pages and the write buffers to the kernel.
We didn't choose to force a purge from every thread, since a busy server would pay for that in page faults, on threads that appends wait for.

| 20 servers that have taken 9 MB each, on a busy machine, one run each | The median server's own memory, in MiB, from 20 s after the load |
|---|---|
| Before | 14 to 19 |
| Before, with `MIMALLOC_PURGE_DELAY=0` | 8.3 |
| Every thread forces a purge every 2 s | 3.2 to 5.0 |
| **As chosen** | 3.2 to 8.3 |

A fresh server has 2.3 to 2.7. The higher samples seem to be of servers that had just scrubbed, which so small a cluster does every few seconds, in pieces of 4 MiB.
The price is that each ping starts a thread. In one comparison on a busy machine, 40 empty servers used 1.23 thousandths of a core each, and 0.92 before. Keeping one disk thread, and having it collect its own heap, should win that back.

## Unused leases kept three cores busy

A lease's servers exchanged four pings every 100 ms for the minute that it outlives its last append. Nearly all of the cost is waking up: `strace` shows a timer of 100 ms
waking a process twice, and a wake-up costs about 65 µs on a VM.

Slowing all four down would hide a frozen primary, since only its secondaries can report it, and they don't see the append that waits for it. So one secondary keeps the pace. The
other three slow down after a second, and the first append or read sends a ping at once. `an_append_to_an_idle_lease_waits_no_longer_for_a_paused_server` fails without that.

| 1,000 servers with 300 unused leases, in cores | 8-core VM | 32-core VM |
|---|---|---|
| Before | 3.57 | 2.9, when it was busy |
| Three pings of the four once a second | 2.55 | |
| And disks rest 10 s between scrubs, not 1. We had guessed that was worth 0.3 | 2.50 | 2.17 |
| Those three every 5 s, and no timer for the watcher that keeps the pace | | 1.76 to 1.87 |

The primary's own tick now slows down too while nothing is in flight. That saved 0.4 on the 8-core VM, and came after the table's last row. Having the client prod a secondary would let the last ping slow down too, but puts one more party
in every failover.

## A stall that didn't come back

In two runs of three of `large/47-million-chunks.toml`, with every node on one disk, all appends stalled after the coordinators had restarted together: for 4 s, and for so long that the generator gave up. That disk takes about 14 GB and then
falls to 450 MB/s, so we suspected it. We ran the scenario again with a log on each disk, and sampled `/proc/diskstats` and every node's blocked threads twice a second.

The machine had no core to spare, and five attempts failed while the table was being filled. In the one whose logs we read, the fake chunkservers missed their heartbeats and the leader changed. So these two runs have 400 of them, and not 4,000.

| | First run | Second run |
|---|---|---|
| From the kill until the members are started | 1.6 s | 1.5 s |
| Until the first has loaded its table, and listens | 4.7 s | 4.3 s |
| Until one leads | 6.3 s | 5.4 s |
| The disk's mean time for a write, in the worst half second of the 16 s after the kill | 3.0 ms | 1.8 ms |
| The longest stall of the whole run | 1,372 ms | 350 ms |

The disk was never throttled, and the restart stalled nothing, so nothing was changed. The runs do show how little room there is. A lease lasts 10 s from its last renewal, so all appends stop if a restart takes about 4 s longer. Five members
that must read their 767 MB snapshots from one disk at 450 MB/s need 8.5 s for that alone, and [cold restarts on a crowded disk](#loading-the-table) did take 12 s. That would explain the stall of 4 s, but it is an inference, and it doesn't explain the longer one.
The next thing to try is the whole scenario on a quiet machine, with the disk's allowance used up just before the kill.

## Smaller things

- A server could be declared missing in the instant between its registration being applied and its being greeted. With 4,000 registering at once, a few were.
- The first trial of snapshots made 250,000 chunks a second to bring one on, and so measured only that flood.
- A leader stuck at exactly one core looked like a lock. Its threads were in fact waiting for a core 85% of the time, so the trials now print that wait.
  `nice -10` made little difference, and no figure in runs-at-scale.md used it.
