# 50,000 secured clients at 3 GB/s

## The question

**Do 50,000 separate clients with TLS sustain 3 GB/s for ten minutes, with retention on, through a server's death and a rack's loss? And how long do those faults stall appends while 20,000 more files are open?**

One machine can't say. [12,000 clients use up its 32 cores](crowds-of-clients.md), and its one disk takes a small part of the 9 GB/s that three replicas need. In `large/20000-files-three-deaths`, twelve servers and five
coordinators share those cores and that disk, so a stall there may be the machine's.

The plan is a rehearsal at an eighth of the size, to learn what one VM carries, and then the fewest VMs that carry the whole load with a rack to spare.

## The answer

**The rate was sustained, the latencies missed their targets by far, and 50,000 separate clients couldn't be tried.** [runs-on-many-machines.md](runs-on-many-machines.md#50000-writers-at-3-gbs) has the figures of both runs.

The VMs allow a process 20,000 open files, and refused to raise that. A leader then takes about 13,100 clients. So the 50,000 writers shared 12,500 clients. The chunkservers saw nearly as many connections
as separate clients would make, since a client's four writers mostly have different primaries. The leader saw a quarter.

## Rehearsals

Twelve servers took 375 MB/s from 6,250 writers. Each row is one run, and the first had other VMs than the rest, so the rows can't rank their differences.

| Clients | Beside them | p50, ms | p99 | The check |
|---|---|---|---|---|
| 6,250 | Retention and 20,000 quiet files | 34 | 430 | Failed, as told below. That of the quiet files timed out |
| 1,562 | Nothing | 17 | 325 | Clean |
| 1,562 | Retention | 19 | 74 | Clean |
| 1,562 | 20,000 quiet files | 22 | 222 | Clean. The quiet files weren't checked |
| 1,562 | Both, before a server and then a rack of two were killed | 22 | 117 | Clean for the quiet files. Failed for the busy ones, as told below |

In the last, the quiet files' longest append took 0.9 s at the server's death and 3.0 s at the rack's. The busy files' took 1.3 and 9.2 s, though their leases were all ended within 0.4 s. The servers were 60% busy before the faults,
so the full run got half as many again for each byte.

The rehearsals found these faults in the lab's new `follow`:

- It reads each chunk by itself, so it was given a resent record whose first copy had been trimmed, which the checker took for a repeat. It now allows exactly that.
- It listed one file at a time, and read a sealed chunk only once that was finalized. With a retention of 15 or 36 s, chunks were dropped before they had been read, and counted as lost.
  The first was mended before the last rehearsal, and the second only after the binaries of the full runs had been built.
- Its file tokens ran out while it fetched replicas, so those counted as missing. `fsck` found two such files whole. One chunk of the last rehearsal also had no replica listed, probably because it was being handed over.
  The scenario now waits until every lease has been given back.

## The ten-minute run

**Its check failed, and three quarters of its records were never judged.** Retention dropped chunks before the readers reached them. A file's check stopped at its first such chunk, so of 40.1 million records, at most 9.8 million were judged.
The checker also reported 7,092 records as lost, and 690 as acknowledged by a second primary. [A follower that is overtaken causes both reports](overtaken-followers.md) on a correct cluster, and one such follower
explains all six examples that the report kept. The histories are gone, so the other reports can't be examined.

**The leader was the limit.** It used three of its eight cores, but received 34,000 packets a second, and the two processes of its VM's tunnel each had a core 90% busy.
The quiet files need the leader for almost every record, and their median append took 480 ms.

Much of that traffic was our own doing. The VMs' delays vary from second to second, and the balancer moved 20 to 35 busy leases a second in pursuit of them. Each move sends all of a lease's writers to the leader, and then through
a handshake. An append that has waited 100 ms also has its client poll the leader, and ask it five times a second whether it still leads. So a slow leader makes more work for itself.
After the rack's loss, many clients lost their connections to it and turned to the followers, which stayed busy until the leader was killed three minutes later.

## The run with fewer moves

We guessed that the moves were the whole cause, and ran for 200 s with `--delay-floor 60ms`. Moves fell to about one a second, the leader answered `status` in 0.3 s, and every record and remaining replica checked clean.
The quiet files' load failed to start, so this run also lacked their calls, and doesn't show which change relieved the leader.

**The guess was wrong for the tail,** whose p99 was still 1.7 s before any fault. One of the 40 client VMs had 28% of its CPU stolen, and seven servers had 15 to 43%. Either could hold up over 1% of the records. That wasn't traced.

## What to try next

1. Price a move by the writers that it disturbs. The balancer's budget counts leases, so thousands of nearly idle ones raise it.
2. Have a client ask once whether the leader still leads, and not once for each stalled file. Have it wait longer before it polls a leader that is slow.
3. Have `follow` hold retention back while it is behind, so that such a run can pass. Have the report give latencies for each client machine.
4. Shorten [a large coordinator's restart](restarting-a-large-coordinator.md).
