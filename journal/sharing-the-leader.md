# Sharing the leader

**Chosen:** one fair queue (`rpc/src/fair_queue.rs`), which gives the next turn to the principal that has been charged least, and charges each turn the time that it really took.
A coordinator takes a turn for each poll of a client's task (`rpc/src/scheduler.rs`), for each command that a client's request proposes (`coordinator/src/service/proposals.rs`), and for each
long search. Chunkservers, operators and the leader's own work take none. As the Raft log fills, fewer commands get turns. The queue replaced a round-robin lock, and a separate limit on look-ups.

## The problem

[Fair shares](fair-shares.md) bounded a token's requests in flight at about 2,000, and then served everybody in order of arrival. A new file takes about eight trips through the leader, and each waited
behind those 2,000. Repeating a `mkdir` also took the leader to 8 GB of memory and 7 GB of log in 72 s.

**Why the log was never purged.** openraft puts a purge off while it is sending any of those entries to a follower. A quorum needs only the faster follower, so the slower one fell steadily behind,
and each new snapshot moved the purge further ahead of it. In the simulator, with a limit of 8 MiB, one follower 100 ms away took the leader to 335 MB in 10 s.

## The log

Sending a slow follower a snapshot at once would bound the log, but a large snapshot takes seconds, and during a flood that follower would never catch up. So the leader first slows its clients, as
CockroachDB's proposal quota does. Fewer commands get turns from a quarter of the limit, down to one at a time, which a light user hardly notices. From half, a follower that holds up the purge is cut off. At the
limit clients wait, and a follower takes no more entries. In the same test, cutting off alone reached 19 MB, and with slow snapshots 108 MB. With backpressure they stay under 10 and 12 MiB.

Our first count left out entries that were purged in memory but not yet on a slow disk, and reached 14 MB.

**A command that changes nothing** skips the log only if its nonce has been answered before. A first `mkdir` of a directory that exists must be logged, or a delayed copy of it could bring the directory back after a removal.
An attacker can always change something, so skipping more would protect nobody.

## What was tried

These are single runs of `tallyfs-lab tenants` with 2,000 files, for 3 to 5 s, with data in memory. They ran at a high priority on 32 cores that had two to four times as many runnable threads. Times are
for an append to a new file, in ms, and take 8 at the median with no flood.

| Clients' commands in flight, under a flood of renames | Median | p99 | The flood's requests a second |
|---|---|---|---|
| No limit, at c92d183 | 996 | 1,402 | 17,100 |
| 4 ms of applying | 81 | 153 | 15,000 |
| The same, applying to a copy so that readers never wait for the lock | 71 | 110 | 13,500 |
| 2 ms, on a copy | 37 | 84 | 10,400 |
| 1 ms, on a copy | 21 | 39 | 9,000 |

We guessed that the catalog's lock was the trouble, but the copy gained little, and was dropped. What counts is the backlog, since every read waits for it too. It is now 1 ms plus the time of a sync, so that a slow disk still gets full batches.

| Turns for each thread | Median under `Stat`, and under `List` | The flood's requests a second |
|---|---|---|
| No limit | 70; 364 | 125,000; 3,700 |
| 64, within 4 ms | 38; 138 | 94,000; 2,500 |
| 16, within 1 ms | 21; 40 | 83,000; 2,000 |
| **1** | 12; 29 | 85,000; 1,700 |

- **A turn for each poll** needs no table of costs, and a long poll holds nothing while it sleeps. We didn't build admission by declared costs, since one kind of request can differ a thousandfold in cost.
- **One turn for each thread does nothing by itself**, since a task that is running always finds one free. So turns are kept back after each 200 µs until the thread has looked at its other work.
- **Charges are noisy.** A light user that was preempted for 4 ms had to wait until the flood had been charged as much. It may now save up 20 ms, and while it has credit it gets spare turns. With all floods at once, the median
  went from 124 to 92 with the credit, and to 47 with the spare turns.
- **The leader's own tasks** were the rest. An audit looked at 10,000 open replicas without yielding, for up to 85 ms, and an entry that purged 512 names held the log for over 10 ms. Both now go in smaller steps.
- **Names are memory.** A token made 200,000 a second, as chains of directories, at about 600 bytes each. Its default quota fell from 5 million to 500,000, and later to 250,000.
- **Only an admin at `/` can make tokens**, and it can revoke all the others, so shares aren't nested. Nesting would also put every tenant that one admin had set up into one share.

## What it costs

[H29](bugs/H29-a-burst-of-opens.md) later found two larger costs, and changed how turns are taken. Chunkservers now [use the queue too](bugs/H44-failovers-in-a-cold-start.md). The figures on this page are from before that.

A flood that is alone gets a half to two thirds of the reads that it got before, as the second table shows: threads stand idle while turns pass between tasks.
Three thousand clients that start at once in an open cluster had longest appends of 382, 436, 879 and 306 ms, and without the scheduler and the queue 330, 617, 520 and 214 ms, in alternating runs on the busy machine. That shows no large change, and can't rule out a small one.

## At full size, on a busy machine

This is one run of 30 s for each flood, with a million files and 20,000 leases, split between two clusters that ran at the same time. The machine was as busy as above, and others began to run at a higher priority for the last third.
Figures are the p99 in ms of an append to a new file. Appends to open files stayed under 15 ms in the first two thirds.

| Flood | At c92d183 | Now |
|---|---|---|
| None | 17 | 17 and 18 |
| `Stat`; `List`; `Open`; `MakeDirectory-same` | 99; 909; 1,462; 1,374 | 24; 56; 60; 60 |
| Twelve other kinds of read; `Remove`, `AwaitLease-new`, both `SetWidth`s and `SetRetention` | | 25 to 58; 33 to 93 |
| `MakeDirectory-deep`; `Rename`; `Remove-leased` | | **101; 138; 127** |
| In the last third: `Trim` and the three floods of the trash; the six floods of chunkservers | | **164 to 333; 241 to 841.** With an earlier build, for 5 s each, 54 to 98; 42 to 106 |
| All at once; all through followers | | **704; 33,181.** In two more runs, the first with 100,000 files, **293; 351** and **351; 354** |
| The most that a coordinator grew, in MiB | 684, after those four floods | 466, and **635** after the last flood |

No run of this size had an election. The stall of 33 s is [discussed below](#the-stall).

## At full size, on a machine of its own

**The target of 100 ms is met by 33 of the 34 floods in one run each, and isn't reliably met by all of them at once.** These runs had a million files and 20,000 leases, with data in memory, on a VM with 32 cores
that ran nothing else. Its host did: the VM's cores together waited for the host's for about 1.2 s in each second, 2.8 in the run on 32 cores, and 6.4 in the runs on 16.
Four clusters ran side by side on 8 cores each, with their load, unless the table says otherwise. Figures are the p99 in ms of an append to a new file. No run that finished had an election.

| Flood | At 26d16b1, for 12 s | At 6aaed28, for 30 s |
|---|---|---|
| None | 19 to 30 | 12 to 15; **40 and 41 on 16 cores** |
| `FindLeader`; `AwaitLease`; `ListLeases`; `TailViaLeader`; `GetFileToken` | | 18; 22; 17; 32; 28 |
| `GetWriterId`; `GetWidth`; `GetRetention` | | 17; 17; 17 |
| `Stat`; `List`; `Locate`; `Watch`; `CannotReach`; `PreviewDrop` | 13; 47; 14; 25; 18; 16 | 18; 37; 17; 25; 43; 15 |
| `Open`; `MakeDirectory-same`; `MakeDirectory-deep`; `Rename`; `Remove` | 35; 40; 36; 38; 39 | 30; 32; 33; 36; 45 |
| `Remove-leased`; `AwaitLease-new` | 47; 36 | **110**; 69 |
| `SetWidth`; `SetWidth-directory`; `SetRetention`; `Trim` | 17; 16; 27; 16 | 20; 18; 35; 16 |
| `ListTrash`; `Undelete`; `EmptyTrash` | 36; 36; 24 | 39; 70; 43 |
| `Ping`; `Append`; `Check`; `ReportDamage` | 18; 17; 63; 54 | 19; 33; 83; 73 |
| `Tail`; `Read` | **180; 142**, and **162** for open files under `Read` | 95; 67. `Tail` on 16 cores, **136** |
| All at once, for 30 s | **264** | 90 on 32 cores, and **226** on 16 |
| All through followers, for 30 s | **235**, and **258** for open files | **193** on 32 cores |
| Cleaning up after the floods | 21 to 56 | 23 to 85, and **114** after all at once |
| The most that a coordinator grew, in MiB | **561** | 398 |

Between the two, a token's default quota of names was halved to 250,000, for the sake of the last row. The runs on 16 cores were cut off before their second floods ended.

We haven't traced the misses that remain. `Remove-leased` makes the leader announce, fence and seal hundreds of leases a second, and audit
their disks, and none of that is charged to the tenant. Under all the floods at once, a new file waits on both busy chunkservers and a busy leader, several times each.

The floods that missed were then run at `f95875a` on a quiet machine of 32 cores, with one cluster and nothing else, for 30 s each. None missed, so sharing the cores was probably most of the cause.

| p99 of appends to new files, in ms | Runs |
|---|---|
| No flood | 15, 18, 13, 15 |
| `Remove-leased` | 39, 40, 37 |
| `Tail` | 25, 25, 26 |
| All at once | 27 |
| Cleaning up | 82, 97, 95 |

The three runs that finished had no election, and no coordinator grew by more than 116 MiB in any. The first run's time limit ended it during its flood of all kinds. All through followers wasn't run again.

### Fast readers

A chunkserver could encrypt and write up to 9 MiB of replies in one poll, and a busy tokio thread looks at the network only after 61 tasks. **A write now yields after each 128 KiB.** We tried four remedies, which are all
in 948c584. These are single runs of 7 s with 2,000 files, two at a time on 16 cores each, while the host was busy, so only large differences mean anything.

| | `Tail` | `Read` | All at once |
|---|---|---|---|
| No change | 109 | 83 | 166 |
| The fair queue for chunkservers' threads | 49 | 77 | 146 |
| **Yielding during long writes** | 39 | 31 | 188 |
| Both | 19 | 28 | 167 |
| Both, with turns for only half of each node's threads | 20 | 78 | 179 |
| Both, charging a command for its wait for the catalog's lock | 22 | 69 | 201 |

We had guessed that chunkservers needed the fair queue. Yielding gained most of what both did, and adds no lock to the path of every append. Four short benchmarks of appends, two with the queue, differed by
up to a factor of two within a pair, so the queue's cost is unknown. A tenant with many more connections than these 16 still gets more of a chunkserver's time.

### The stall

It came back twice in two runs that confined a cluster and its load to four busy cores, with p99s of 27 s and 23 s. **The Raft log wasn't the cause.** In the first run, the leader went on committing hand-overs. In the second,
the lab's operator waited up to 21 s, while `tallyfs token create` from another process took 504 ms at most. So the wait was in the lab's process or on its connections. There the timed clients shared four threads with
the tenant that keeps 20,000 files open, which starts 500 appenders a second however far behind it is. That tenant now has its own threads.

That cure is unconfirmed, since two more such runs were starved so badly that the cluster had elections, and the lab gave up. In the first of them most of that tenant's leases went idle, and we don't know why it fell behind.

Reading the code did show a way for the log to stall. Backpressure goes by the leader's log alone, so followers that sync quickly but apply or take snapshots slowly can fill theirs, and if no quorum is left, even seals wait.
Followers with syncs of 500 ms didn't bring that about in the simulator. The remedy would be for followers to report how full their logs are.
