# Changing leases between two records

**Chosen:** a primary tells its writers of a planned change of lease, unasked, and they connect to the next primary at once. A writer's commit mark stays good for longer, and a quiet file keeps its lease and its file token through its pauses.

## The problem

In [the runs on VMs](the-control-plane-on-vms.md), a writer sent 1.3 records a second, and its first in a new lease had a p99 of 161 ms. With leases of 20 s those are 4% of all appends, so they set the p99.
On those hosts one exchange has a p99 of 25 to 50 ms, so each further round trip is another chance to miss 50. We read the client for every one that a healthy cluster costs.

| An append that | Waited for | Share at the target's load |
|---|---|---|
| Was its writer's first after a hand-over | Its whole payload to be sent and refused, and a handshake if the primary had changed | 4.4% |
| Came over 2 s after its writer's last | An empty request that fetched a fresh commit mark (S9). **The reports hid these among "the rest"** | 7.4%, and 90% for a quiet file |
| Came over a minute after its file's last | A grant, since the idle lease had been given back. Its consumer then had to find the new lease | 3 to 5% for a quiet file |
| Came after its file token had expired | A refusal, a renewal through the leader, and a back-off | About 7% for a quiet file, by arithmetic |

## What each change gains

These are from `stories/retry_storms/planned_changes.rs`, in simulated time with one seed. A round trip takes 4 ms and a sync 0.3, so an ordinary append takes 9 ms, and one over 11 ms counts as slow. Each row takes one change away from the rest.

| Slow appends | 60 writers, whose leases last 20 s, of about 4,770 | 60 writers, whose lease is split four ways, of about 310 | 30 files that take a record every 20 s, of about 620 |
|---|---|---|---|
| With none of the changes | 474 | 70 | 566 |
| **With all** | **7** | **5** | **101** |
| Without the notice | 182 | 60 | 101 |
| Without connecting ahead | 7 | 60 | 101 |
| With marks that last 2 s | 345 | 17 | 536 |
| With idle leases given back after a minute | 7 | 5 | 113, of which about a fifth took 45 ms or more |

The renewal of file tokens isn't in the table, since that cluster isn't secured.

- **The notice** (`chunkserver/src/audience.rs`) is the leader's answer to `AwaitLease`, which the primary fetches as the hand-over begins. It goes to each connection that has appended under the lease. Nothing depends on its arrival.
- **A mark** is good for 5 s, which is still within a window's floor of ten. On a lease that grew by under 1 MiB between two marks, it is good for 40 s. It is stale in any case once the primary has been silent for 2 s.
  The price is at a silent failure. A record that would have waited behind the empty request is now in doubt, so it is sent again as marked, or its writer asks the leader.
- **An idle lease** stays for ten times its writers' longest pause, from one minute to ten, where the leader already allowed a longer stay.
- **A file token** of such a quiet lease is renewed twice more while its writer pauses.

## What wasn't built

| Option | Why not |
|---|---|
| The old primary stores a refused record in the successor | If its answer is lost, the writer may resend to a lease that overlaps that one, and no search would find the first copy (W6) |
| A standing poll from each writer | With a call always waiting, neither end would write a lone record inline. It would also take a share of the connection's window |
| Closing a chunk without ending its lease | It can't help a wide file, whose lower lease holds the trim back, and wide files carry half of the target's load |
| A successor that is granted in advance | It changes W1, W2 and W5. So **a hand-over still pauses its lease,** for 25 to 45 ms in that simulation, which 0.1% of appends met |

## On VMs

These are one run each of a sixth of the full load, from 50 to 100 s: 8,400 secured clients sent 500 MB/s to 24 servers, beside 3,400 quiet files and 1,700 consumers, and leases lasted 20 s. All 1,333,493 records of the second run were clean.
**The second run's hosts were far quieter,** so most of the fall in its times is theirs. The first wasn't read back, and has no clients' latencies.

| The middle server, mean ms | Before | After |
|---|---|---|
| CPU stolen by its host, % | 16.5 | 0.2 |
| A plain exchange of 46 KiB | 7.4 | 2.7 |
| From a record's arrival at its primary to its acknowledgement | 18.1 | 5.6 |
| Of that, the wait for its batch to be sent | | 0.1 |
| From then to the primary's own sync, of which the wait for a commit group and the group | | 1.4, of which 0.4 and 0.9 |
| From then to one secondary's answer, and to the last of the three | | 4.5, and 5.4 |
| MB/s received, by it and by [the busiest](even-links.md) | 67 and 167 | 64 and 75 |

So a primary's time is an exchange and a sync on the slower of two secondaries, and under 1 ms besides. At this load nothing waits for a turn, or for the batch in flight.

| After, in ms | p50 | p99 |
|---|---|---|
| The crowd's appends | 7.3 | 23.6 |
| Of those, a writer's first in a new lease, which were 4.5% | 7.6 | 29.4 |
| Quiet files' appends. Of those over 50 ms, 88% were a file's first | 6.9 | 49.9 |
| Consumers' lag | | 23.5 |

**With 50,000 clients of 1 KiB records on 24 servers, a change of lease still set the tail.** The crowd's p99 was 37 ms, but that of a first append in a new lease was 578. Three rotations in four changed their primary, and the notices then caused up to 6,000 handshakes a second at one server.
The planner had charged a primary for its appends as if they filled its link. It no longer does, and notices that may cost a handshake now go at one a millisecond for each successor. Neither has been run on VMs.
A primary's mean there was 10.0 ms, with an exchange of 3.1. Those servers worked in turns and spaced their commit groups, so a batch waited 0.6 ms to be sent, its own sync took 3.1, and a secondary's answer 7.4. We left that, since a server has a sixth of those records at full size.

## A slow leader

In one run at full size, the leader's host stole half of its CPU, and its tunnel fell behind. **Appends then fell from 3,100 MB/s to 150 with no fault.** The leader went on ending 40 leases a second for their age, and up to 100, while each took ever longer to see through.
A hand-over stops its primary first, so throughput fell by about the share of leases that were ended each second, and their writers' questions slowed the leader further.

Age now ends no lease while ten are changing, or one busy lease in a hundred, and splits and merges wait at three times that. So a slow leader holds up about 1% of writers, and its leases last longer. Retention keeps more meanwhile.
A hand-over for a range that is running out, a slow disk or a stopping server doesn't wait. This has only a unit test.
