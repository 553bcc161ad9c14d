# Storms of handshakes

## The problem

`large/crowd-at-once` starts 10,000 secured clients within a second. On four cores, which the cluster shared with them, they opened 57,000 connections where 22,000 were needed, and the last append took 29 s.
On 45 virtual machines, 62,000 clients filled the followers' descriptors, and the coordinators then accepted 3,000 to 11,000 connections a second for good. With 50,000 there was no collapse, but a rack's death stalled appends for 10 s, though its failovers took 0.3.

## What fed the overload

| A waiting client, or its server | Now |
|---|---|
| It took a front that was silent for 400 ms for paused, and shook hands with another | It first knocks in plain text, which waits behind neither requests nor key exchanges. It has one further handshake at a time, and each slow one doubles the wait |
| It counted its own lateness against the front | A step of the wait that ends late counts for a quarter |
| It left a front whose first answer had taken 1.5 s, since naming the leader is a refusal | That is no failure |
| It pinged five times a second | The interval doubles, up to 0.8 s |
| The server took every address's key exchanges in one line, so all finished last, and it served callers that had gone | It lets a few in at a time, and skips a caller that has hung up |
| A full coordinator refused new clients while it held thousands of idle ones, and closed handshakes that were half done | It closes an idle client's connection first. Failing that, the client waits on the connection that it has |
| A client came back within 150 ms of such a hang-up | It waits in proportion to the time that it lost, doubling, for up to 4 s |
| A busy server did 400 µs of handshakes for each pass of its loop | It does 1 ms for each thread that they get |
| Each handshake made a P-384 key that was never used, which took a tenth of the lab's own code's time | The second key share is X25519, which the hybrid has anyway |

| `large/crowd-at-once`, one run each | Before | After, but for the three rows about full and busy servers |
|---|---|---|
| Connections, of which the knocks are some | 57,129 | 22,687 |
| The longest append | 28.9 s | 11.0 s |
| The p99 from 18 s on | 9,378 ms | 7 ms |
| The coordinators' CPU | 33.3 s | 13.5 s |

The changes were measured only together, and other changes came between the two builds. The four cores were full until 11 s, so the goal of 10 s was missed there.

The limit on a pass was tested by itself, with a stand-in for TLS that takes 300 µs, on one thread whose other task takes 3 ms. It made 325 handshakes a second with 400 µs, and 995 with 2 ms, in one unoptimised run each.

## Other scenarios

These are single runs on the same four cores, which others were using too, without the rows about a busy server's pass and a waiting client's closed connection. None lost a record.

| Scenario | Result |
|---|---|
| `large/crowd-12000`, which used to collapse | It passed. The p99 was 10 ms, and the longest append 227 ms at a primary's death and 461 ms at the leader's. The leader held at most 81 descriptors until then |
| `large/crowd-overload` | **Missed.** There was no failover, but 10 s after the flood the p99 was 103 ms, against 30 before it |
| `large/starved-writers` | **Missed.** No file was left without a lease, but the longest append took 25 s, of which the clients were starved for 15 |
| `large/quiet-files`, before failovers were paced | **Missed.** The quiet files' p99 was 111 ms while many still took their first record, their consumers' lag 50 ms, and a server's death stalled them for 1.6 s |
| `wide/lone-small-records` | It passed, with a width of 3 and a p99 of 27 ms |
| `placement/noisy-lasting` | It passed, with a p99 of 27.7 ms |

## What failed

- **A budget for hedges alone** left 4.3 connections for each client in the story `cold_starts`, where the knock leaves 1.3 handshakes. A coordinator that is behind answers a new connection at once, since that has a queue of its own. So every hedge looked like a success, and clients went round the members.
- **Sending all of a silent primary's writers to its first secondary** overloaded that too, when the servers were only short of CPU. Now only a broken connection does.
- **Closing a connection to a coordinator after 3 idle seconds** made writers shake hands again in an overload of the servers.
- **The leader doesn't shed handshakes.** It can't tell a client that knows no other address before the handshake, and such a crowd would come back for ever. So it takes a fifth of first contacts, each for as long as that client needs to move. It held up to 1,963 descriptors in the run above, and 71 afterwards.
- **Sessions aren't resumed.** A ticket that any server takes needs a shared key, with which a chunkserver could pass for a coordinator.

## Keeping the primary

With 200 s of retention, 3.8% of appends meet a new lease, and each of those made a handshake. So a lease with eight clients has an *heir*: its primary, or the first secondary if the primary has failed. That is the guide to which its writers turn, on the connection that their appends then use.
The heir is the next primary unless another place costs half as much, or has more space. A lease that fails within 3 s has none, since the last fault may have been put down to the wrong server.

In the stories, 150 writers make no handshake through two changes of lease for age, or at a secondary's death, and one each at their primary's.
On the virtual machines, a build with this and the knock took a rack's stall from 10.3 s to 1.3 s, and the steady p99 from 232 ms to 92. It had other changes to the servers too.
**With 20,000 quiet files and 10,000 consumers beside them, that stall was about 30 s.** That build had neither the pacing of failovers nor the rows about full and busy servers.

## Quiet files and their consumers

Guides share a poll between the readers of one file, which does nothing for 10,000 readers of 10,000 files. Longer polls would have left a reader waiting at a paused guide.
So the reader still polls each second, and its guide or follower keeps one `Held` call at the leader, which repeats the poll there for up to 30 s until its reply changes. In the story, 20 consumers cost the leader at most 40 polls in 40 s, and hear of a record within 100 ms.

A commit shows that a consumer hasn't been fenced, so one that commits often no longer asks. One with a record every few seconds still asks before each batch, and `Locate` still goes to a follower at each new lease.
