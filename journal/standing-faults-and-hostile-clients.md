# Faults that never end, and a hostile client

Some seeds of the simulator run a second round after the liveness phase: the workload starts again on a cluster that is whole, under a fault that never ends or under
a hostile client, and a second liveness phase judges it. [docs/internals/testing.md](../docs/internals/testing.md#the-simulator) lists the faults and attacks.

## The problem

Hundreds of thousands of seeds had passed at 15503e8, and an independent check then stopped the cluster with one hung disk, one bad sector, or one token.
Every simulated fault ended before the verdict, so a cluster that merely waited it out looked like one that had got round it. And every client was our own.

## Why a second round

Only the last of these was built.

| Option | |
|---|---|
| Leave one of the safety phase's faults standing | By design, a silent server blocks the seal of a lease whose other two have restarted (S10). The liveness phase would need a model of which stalls are excused, and a mistake in it would hide real ones |
| Attack during the safety phase | The safety phase causes elections and stalls of its own, so no bound on them could be tight |
| **A second round** | Any stall is a bug, and the bound on elections is zero. The safety phase is as it was. The price is that an attack never meets a fault |

Bad sectors do last through the first liveness phase, since they count as losses, just as rot does.

## Do they bite?

These are the tests of `testing/sim/tests/stories/permanent_faults_and_attacks.rs`, on the code before its fixes.

| Fault or attack | What failed |
|---|---|
| A server's disk hangs | No alarm named it. In random seeds, its replicas also went on counting |
| Forged writer | `read_once` |
| Poisoned look-backs | An honest read took over 10 s |
| Deep paths | A coordinator's snapshot asserted |
| Pestered follower | The leader changed 3 times |
| Unfinished payloads, silent sockets | An honest append took over 10 s |
| False reports, unread replies, extreme numbers | Nothing. The simulator doesn't measure memory, which is what unread replies cost |

Bad sectors failed random seeds, with leases that were never sealed and servers that never started.

Four attacks were at first too weak to fail a system that was known to be open to them. The forger didn't move the lease, so the honest writer was only refused. The
lease went idle after 3 s, which freed its queue of unfinished payloads. 2,000 silent sockets were fewer than a node allows, so that test lowers the limit. And poison was met only
by the few readers that happened to start just before it, so `no_denial` now reads too.

## A coordinator's bad sector

A coordinator that couldn't read a sector of its data failed at every start, until someone emptied its directory. It now sets the data aside and rejoins blank, as it does after rot.
Doing that for any failed read would be simpler, but a fault that fails every read for a minute on all members would then cost the whole catalog. So the read must fail five more times, a second
apart, and before each the disk must write and read back another sector. The mutants `never-start-on-a-bad-sector` and `take-any-failed-read-for-damage` show the two tests failing.

## Fresh seeds, and one that failed

| Commit | Seeds | Failed |
|---|---|---|
| dc30ebd | 2,000,000 to 2,003,999, and 1,002,000,000 to 1,002,000,999, which are secured | None |
| 837e3bd | 2,010,000 to 2,012,999, and 2,020,000 to 2,020,999 | 2020957 |

Of the first 4,000, 725 had a permanent fault, 998 a hung disk, 914 a bad sector and 486 a starved process. Each attack ran in 148 to 183, but for the forged writer, which needs a secured cluster and ran in 35.

**In seed 2020957** a coordinator starves for good, at 31 steps in each 100 ms. A reader that locates one chunk at a time and remembers one writer is still scanning
after the liveness phase's 120 s. No promise is broken. The cause is that a starved leader kept its place for as long as its quorum answered.
About one seed in several thousand failed in this way.

The seed was replayed at 837e3bd with the limit lifted, to confirm that:

| Run | Look-ups answered | The reader finished after |
|---|---|---|
| As it failed: the leader keeps its first term throughout | About 5 a second | 176 s |
| The leader is paused for 2 s, 20 s into its starvation, and starves on as a follower | Over 1,000 in the 3 s after the election | 17 s, which was 2.7 s after the election |

[`starved_coordinators.rs`](../testing/sim/tests/stories/starved_coordinators.rs) scripts it, and [a starved leader now hands over](starved-leader.md).

## What the simulator demands under a permanent fault, as of 0.2.0

A server, a coordinator or one of each crashes, loses power, freezes, is cut off, starves or has a disk hang, for good. The liveness phase then
gets no help with that fault. It demands the same as before, with every replica on a server and disk that still work. `status` may raise alarms,
and must name a server whose disk hangs. A starved server need not drain its log.

These are injected only into a fully repaired cluster, since the design needs an operator when a silent server meets other faults (S10, S18). A
server gets one only if three others remain. Partial partitions and slow disks always end.
