# Restarting a large coordinator

**Chosen:** inherited leases count as announced, the table stays in memory as its snapshot has it, a snapshot follows each half second of applying, and [stays](stays.md) keep leases live meanwhile.

With 300 million chunks, 48,000 disks and 20,000 leases, a restart had taken 78 s, against a target of 10 s. [It now takes 6.5 s](#at-full-size). We profiled the table and the fleet separately, and the fleet was the larger part.
The figures in the next two sections are from a machine with a load of 70 or more on 32 cores.

## The table

One member had 30 million chunks in 1.6 GB. Two thirds of the CPU time of loading them is the kernel's, mostly for page faults. Directories' sizes didn't show in the profile, since they are counted from files' totals.
The one thread that adds pages to the table went through every row three times, to check its disks and to count it. The eight threads that decode pages now do that.

| Step | Three runs, in s |
|---|---|
| Loading, before | 1.52, 0.95, 1.19 |
| Loading, after, in turn with those | 0.63, 0.84, 0.90 |
| The election, and replaying the log | About 0.6 |
| The killed process's exit, which frees its memory | 0.3 to 0.5 |

By extrapolation, 300 million chunks take about 12 s. Huge pages cut the exit to 0.03 s, but doubled the loading, so they lost again.

## The fleet

We had guessed that the chunks were the cause. But with only 2 million chunks, and the same servers and leases, new clients still waited 29 s to append and 38 s to read.

    tallyfs-lab scale table --chunks 2000000 --disks 12 --leases 20000 --coordinators 1 restart

- The member took 5 s from listening to leading, with a core busy in the catalog's maps. We take that for the replay of its log.
- The lab's leases have never had an append, so a new leader announces each again. That takes a new connection to each of 4,000 servers, and a further heartbeat from each, while all of them are reconnecting.
- The leader got less than one core. Its notifications failed, and it ended about 19,000 leases because a server "didn't take up the new lease". Their fences were late too, so it skipped most of them. That took 20 s.

A lease that has reported an append isn't announced again, so a real cluster should have far fewer of these. That wasn't run.

[Inherited leases now count as announced](moving-fewer-leases.md), which removes that.

## Packed pages

Loading was mostly the kernel's work of giving the table its memory, so the way to shorten it was to need less.

| Option | Outcome |
|---|---|
| Map the snapshot, and verify each page at its first use | Not built. A bad sector would then stop a member that is already serving, in the middle of an entry. The counts for each disk would need a new format, and the simulator has no mapped files |
| Keep each page encoded, and decode it for good at its first use | Not built. The leader's scans visit every page, so it would soon hold both forms |
| **Keep finished pages encoded, and decode one at each use** | Chosen. The table gives rows by value. Loading still verifies and counts every page, but keeps only its bytes |

These are three restarts of each, in turn, with one coordinator, 60 million chunks and 60 fake servers, on four cores of a machine whose load was over 100. "After" also has the snapshots below.

| | Before | After |
|---|---|---|
| Until a new client appends, s | 4.8, 5.1, 4.9 | 2.6, 2.0, 4.7 |
| Of that, until the killed process had gone, s | 0.4, 0.9, 1.2 | 0.3, 0.3, 2.6 |
| The member's memory for each chunk, bytes | 54 | 23 |
| Filling the table, s | 177 | **270** |

The lab's leases are long, and its chunks have no packs. A row takes 16 bytes, 8 more with packs, and 28 more if it begins a lease. So a cluster whose leases have one chunk each gains nothing.

## Snapshots

A snapshot is also taken once the entries since the last have taken half a second to apply. While the table was being filled as fast as it could be, that wrote 369 layers where there had been 43, which is probably why the filling was slower. Its gain wasn't measured by itself.
Every seventh snapshot used to merge all the layers above the first, which can be half of the table. Now a layer is left alone while it is longer than all those above it.

## The fleet on four cores

Five coordinators and 4,000 fake servers can't share four cores. There were 20 elections in two and a half minutes while the table was being filled, before any restart.
Each election sends every server looking for the leader, and Raft's own tasks wait for a thread behind those calls, which take no turns as clients' do. That is the next thing to fix.

## Filling the table

Filling 300 million chunks took about 18 minutes, which had kept the full size from being measured. We meant to have the lab write a snapshot directly, but a profile showed two costs in the product that were simple to remove.

| Cost, as a share of the coordinator's CPU while it filled | Change |
|---|---|
| 26%: numbering each chunk decoded a whole page, to see that the chunk before it had no more records | The loop passes on the chunk that it has just numbered |
| 17%: recording each chunk searched a dozen maps | Rows that fill a new page are added and counted together |

The fill now takes 169 s. The two changes weren't timed apart, and the 18 minutes were extrapolated from a run of 470 s. The table is thus still made by real entries, and its snapshot has the layers that a real one would.

## At full size

    tallyfs-lab scale table --chunks 300000000 --chunk-mib 4 --disks 12 --leases 20000 restart restart restart

Five coordinators, 4,000 fake servers with twelve disks each and the lab's real servers shared an idle EPYC VM with 32 cores and 128 GB. The members' directories, of 4.8 GB each, were on tmpfs, and the cluster had no TLS.
All five members were killed together, three times, beside four writers of 50 records a second on the real servers.

| | Three restarts | Target |
|---|---|---|
| Until a new client has appended, from the kill, s | 6.59, 6.32, 6.45 | 10 |
| Leases that failed over, of 20,000 | 0, 0, 0 | 0 |
| The running writers' longest append, ms | 21, 18, 34 | 1,000 |
| Copies ordered, and elections | 0 and 1 each time | |
| The leader's descriptors, 20 s later | 4,600, 4,568, 4,553 | 10,000 |

The killed processes took 1.1 s to exit. The election took 0.5 s once the members had loaded, and the leader 0.2 s more to begin. The rest is loading, and then hearing from every server (S19).
While the members loaded, the machine was a fifth idle, and no function had over 7% of it. The leader's first scans of the table then ran on other threads, and delayed nothing.
So nothing further was changed: by these runs, nothing is left that grows faster than the snapshot's bytes.

**What these runs don't show.** The snapshots came from memory. From a cold disk of 1 GB/s, reading 4.8 GB alone takes 5 s, so the target needs about that speed or a warm cache. The leases were still within their 10 s when the leader began,
so the writers didn't depend on stays, which only the simulator has shown to be enough. And the fake servers share eight processes, hold idle leases, and make no TLS handshakes.
