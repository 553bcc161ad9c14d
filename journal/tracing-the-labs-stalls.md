# Tracing the lab's stalls

**Every principal may move 100 leases and then two a second, whether it is a token, a certificate's role or an address. An appender closes a former primary's
silent connection however soon it learns of the successor.** The machine was shared throughout, at load averages of 35 to 160 on 32 cores.

## False failovers in an open cluster

Only tokens had that limit, so the crowd tests' saturated clients caused 143 to 652 failovers. With it, on two cores, they caused 104 and 105. A follower now relays the whole principal,
so relayed calls count against their caller's address, and each address has its own share of the relay. Clients behind one NAT share both.

The scale measurements forced seals with `CannotReach`. They now send `FailOver`, which takes the admin right. A chunkserver's failure report wouldn't do, since it gets the suspect excluded.
Moving the lease by a hand-over, when its primary is committing for others, wasn't built: a writer waits a second for the old primary's answers after one.

## A stall of 1,137 ms in `partitions`

The first guess was an append caught by the next window's fault. The plot showed one due at 3.0 s and acknowledged at about 4.17 s, though its lease had been ended at 3.2 s.
The new primary had been cut off from 1 to 2.55 s. TCP sends again after 0.2, 0.6, 1.4 and 3 s, so a request sent to it at 1.13 s would miss the heal, and hold its connection until 4.17 s.

The appender did close such a connection, but only if finding the successor took `stall_timeout`. If the successor was ready, the dead connection stayed in the pool, and pings, which have
their own, said that all was well. It now waits out `stall_timeout` in the background, and closes the connection if nothing came. No packets were captured, but a story in the simulator has the same stall without the fix.

**Not fixed:** the fault at 8 s stalled one file for 1,926 ms in that run, and 2,422 ms, over the limit, in a starved one. A server that hears nothing reports its peers, and if its report comes first, a sound
server is left out and the deaf one is in the next lease. That file has had three leases end for lateness, so its back-off then holds the next failover for a second, into the election at 9 s.

## Three misses of `hostile-clients`

| Miss | What the run shows |
|---|---|
| An infinite stall | Nothing hung: every record that was sent was acknowledged, and 145 of a backlog were never sent. Appends took up to 646 ms before any attack began, and the generator's timers were late for 83% of the time |
| 1,860 ms | The latecomers' first appends, while the generator was late for 25% of the time. No lease ended then. **The cause wasn't found** |
| 33 failovers | One false suspicion of silence as all the attacks began, when the median append took 288 ms. That moment is the slowest of other runs too, so on a machine that is already short of CPU the attacks can cost a failover |

## Every run since

| | Load average | Longest stall, ms |
|---|---|---|
| `hostile-clients`, four runs, all passed | 94, 73, 31, 19 | 174, 44, 32, 31 |
| `partitions`, three runs that passed | 57, 23, 14 | From 1 to 5 s: 243, 151, 146. From 5 to 9 s: 819, 1,850, 814 |
| `partitions`, two at once, which **both failed**, with the generator late a third of the time | 158 | From 1 to 5 s: 986, 1,267. From 5 to 9 s: 2,422, 886 |

## Too few replicas in `endless-faults`

**Repair kept sending copies to the slow disk. A copy now avoids a stalled disk, and is started again elsewhere if its target keeps stalling.**

The scenario's one run at 417e2a8, on a quiet machine, left a chunk with two replicas, and kept no logs. The scrubber was the first suspect, but nothing pointed to it. In each of
twelve failures since, the rack that the listed chunks lacked was that of the disk with 2 s syncs. The causes were read from that and from the code; single copies weren't logged.

- Placement wanted a third rack even if only a stalled disk was left there. It now settles for two, and the chunk is spread later.
- After the election at 13 s, a dead server counted as looking for the leader until it had been silent for 15 s, though the grace period is 1 s. That left about 6 s for repair.
  The grace period of a server that was down before the election now ends on time, or after 6 s of silence if that is later.
- An idle slow disk isn't stalled, so it still got copies, which have 20 s or more to finish and a sync for every piece. One is now given up after 2 s of stalls, if another disk could take it.
  That time doubles with each failure, so that copies still end when every disk is slow.

| Three runs at once, at load averages of up to 85 | Runs | Failed |
|---|---|---|
| Before | 15 | 6 |
| With the first two changes | 21 | 6 |
| With all three | 21 | 0 |

The third change wasn't tried alone. The first two have scripted tests that were seen to fail without them. `a_copy_to_a_disk_that_turns_slow_once_it_has_begun…` now guards the third.
`a_copy_to_a_disk_that_turns_out_to_be_slow_is_made_elsewhere` was written for it first, but passes without it, because its disk has stalled before the copy is placed.
The coordinator's tests and 300 seeds pass. No other scenario was run, and why `rot` and `bad-sectors` once took 18 s to repair wasn't looked into.
