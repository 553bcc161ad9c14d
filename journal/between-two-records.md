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
