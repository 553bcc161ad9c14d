# What grew badly at 4,000 servers and 47 million chunks

`tallyfs-lab scale` took every figure here, on a 32-core VM that other work kept at a load average of 35 to 165.
[docs/scale.md](../docs/scale.md) has the final ones. Befores and afters are from different moments, so trust the CPU costs more than the times.

## A quorum round for every heartbeat

A heartbeat renews leases, so it is answered only after a quorum round that began after it arrived. Rounds were shared only by those who
happened to wait together, and at 1,000 a second almost nobody did. Five coordinators with nothing to do used 0.7 cores.

Nobody waits for a routine heartbeat, and a renewal counts from when it was asked for. So it now waits up to 20 ms for somebody else's round
before it asks for one. One from a server with a lease that is being announced, handed over or ended asks at once. The rule is the same, and
only the moment of asking moves. A least gap between all rounds was rejected on paper: it would slow every look-up and grant.

| The coordinators at rest, in cores | Before | After |
|---|---|---|
| 1,000 real servers | 0.69 to 0.74 | 0.16 |
| 4,000 stand-ins | 0.69 | 0.28 to 0.35 |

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
Reading ahead, and loading on several threads, are the next things to try.

## A flood of look-ups held up seals

With 2,750 look-ups outstanding and too little CPU for them, a lease took 100 to 480 ms at the median, two or three times as long as a look-up. Each
round woke them all, and every step of a grant queued behind the lot. Now 256 are let in at a time, and the rest wait asleep. A lease then took 19 ms
while a look-up took 37. That run also had 100 hand-overs a second where the earlier ones had 500, so not all of the gain is the limit's.
The price is a ceiling of 256 look-ups for each quorum round, which is 50,000 a second if members are 5 ms apart.

## A fleet that is all benched

Leases slowed from 3 ms to 56 and stayed there, with cores to spare. We first blamed the machine, and then repair. `perf` showed `getrandom`. The
measurement timed seals by accusing 100 servers a second, so in a few minutes all 4,000 were benched. Placement then weighed every one of them three
times, with a system call each, under the lock that heartbeats need. A storm in the network could bench a real fleet too, so placement now weighs
a sample of 32 to 63. The measurement was also wrong to do that, and now moves leases as a client does, which benches nobody.

## Smaller things

- A server could be declared missing in the instant between its registration being applied and its being greeted. With 4,000 registering at once, a few were.
- The first trial of snapshots made 250,000 chunks a second to bring one on, and so measured only that flood.
- A leader stuck at exactly one core looked like a lock. Its threads were in fact waiting for a core 85% of the time, so the trials now print that wait.
  `nice -10` made little difference, and no figure in docs/scale.md used it.
