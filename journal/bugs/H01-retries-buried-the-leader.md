# H1: After a short outage, clients' retries buried the leader

## How it showed

A secured cluster had 3,000 clients, which each appended to any of 300 files. All three coordinators were killed, and restarted 3 s later. Appends never resumed, and 64,175
records were never acknowledged. There was one steady leader throughout, and it ran flat out. An outage of the servers did the same.

## Cause

Nothing in a client slowed down when the leader was behind. It made a call for each stalled file, with no limit, and reported each file's primary ten times a second. Every call began
with a timeout of 1 s, so once the leader's queue was longer than that, every answer came too late and every call was made again. A timeout also made more work: the client
closed its connection, took the leader for unreachable, and made new TLS connections to a follower and to the leader. And the leader did all the dead work ([H12](H12-callers-that-hung-up-kept-their-places.md)).

## Fix

- Each client has a congestion window for its calls to the leader (`coordinator-client/src/window.rs`, and [the rule](../../docs/protocol.md)). Late answers narrow it, a timeout
  narrows it to one call, and prompt answers widen it. All of the client's calls share one timeout, which doubles up to 8 s.
- A call that a user waits on still ends by its own deadline. Only the calls of background tasks, such as `AwaitLease`, get the whole shared timeout however late they are sent.
  Long polls that only read take no place in the window.
- A leader that has answered anything during a timeout counts as slow, so the client stays with it. A handshake that is under way outlives a call's timeout
  ([H11](H11-a-dead-name-server-stopped-elections.md)). A client that does relay has one probe of the leader, on the connection that its calls will then use.
- A client's stalled leases on one server share one ping, and report that server one at a time (`client/src/append/primary_check.rs`). A lease's reports back off to one a second.

An answer counts as late after 250 ms. We first tried 2 s, and the simulated cluster stayed down: with that long a queue the leader also missed servers' heartbeats, so it
couldn't give out the leases that the clients were waiting for.

## Test

`cargo test -p tallyfs-sim --test retry_storms`, `cargo test -p tallyfs-coordinator-client`, and with real processes `testing/lab/retry_storm.py target/release/tallyfs [TRIGGER]`.

## Cost

A client whose answers all take over 250 ms, as on a very long link, has only four calls to the leader in flight. While its window is narrow, a file that must wait for a
lease can hold up that client's other calls for a second at a time. After timeouts, a client may take up to 8 s to give up on a dead connection. No format changed.

## A second cause: handshakes that were started again

With that fix, `retry_storm.py` passed at full size for outages of the coordinators, and still failed for `servers`. After the servers returned, 0.3 to 0.5 MB/s of the 1.5 offered were
acknowledged, and 49,419 records never were.

**The trace.** We ran it at `c36d60f` in a network namespace, and sampled each process's CPU and the kernel's TCP counters. The clients need 18,000 connections for appends. After the outage they
opened 7,000 to 10,700 *each second*, for all of the remaining 35 s, and the servers' and the clients' cores were full. The leader missed no heartbeat, though its core was full too, and no client was told
of too many connections.

**The cause.** An append that has waited 250 ms brings a ping, which needs a TLS connection of its own. A late ping opens another. After 500 ms the client gave up: it closed those connections, closed the one for
appends too, even in its handshake, and began again. So once a server's handshakes took 500 ms, hardly any was used, and each brought up to three more.

**The fix.** A machine that accepts a TCP connection is within reach, however busy its process is. If that process has stopped, its secondaries report it, and need no client.

- A writer doesn't ping while its new connection for appends is in its handshake, or is bringing replies (`wait_while_connecting` in `client/src/append/supervisor.rs`).
- A ping whose own connection has been accepted opens no other (`rpc/src/keepalive.rs`). That goes for servers' keepalives too.
- If such a ping is unanswered, the primary counts as busy, and the writer closes nothing and reports nothing, unless its lease has ended (`primary_check.rs`).

Each of these lasts for 5 s at most, since a proxy or a firewall may be what accepts the connections.

**The tests.** `cargo test --workspace --test appends a_crowd` has 100 clients connect to a primary that takes 30 ms over each connection. Both tests failed without the fix.

**At full size.** These are all the runs of `retry_storm.py` with the fix, in release builds. Each acknowledged every record. The busy machine had a load of 60 to 115 on 32 cores, and the runs had priority. The idle one
ran three clusters at a time, and its build had [H29's fix](H29-a-burst-of-opens.md) too.

| Trigger | Runs on a busy machine | Runs on an idle one | `c36d60f` on the idle one |
|---|---|---|---|
| `servers` | 4, of which one was of a draft, and one carried 1.3 MB/s in its first 5 s | 3 | All 3 failed, with 55,759 to 65,831 records never acknowledged |
| `shared-cores` | 1 | 1 | It didn't carry the load before the outage, and left 38,674 |
| `pause` | 1 | 1 | Passed |
| `coordinators-and-server` | 1 | 1 | Passed |
| `coordinators` | 1 | 0 | Not run |

After the servers returned, the backlog took 10 to 25 s. In the draft's run the cores of the leader, the servers and the clients were all full meanwhile. Much of the clients' time goes to checking P-384 signatures, which
is the default of the library that makes our certificates.

**The cost.** A client behind something that accepts connections and passes nothing on has its lease moved after up to 12 s, where it took under 1 s. One whose link was cut in the middle of a handshake waited 5.8 s, until that was fixed ([H73](H73-a-cut-in-a-handshake.md)). No format changed.

## What is left

The window and the patience with handshakes are the client's own courtesy. A hostile client is held only by the nodes' fair queues and their limits on memory.

A call that is refused because a coordinator has `--max-connections` already is still not retried. The refusal names the limit, and appenders ask for their leases again by themselves.

## Review

An independent review found that requests for leases could starve in the window, which is [H26](H26-requests-for-leases-starved-in-the-window.md), and fixed that.

It then ran `retry_storm.py` at a third of its size, with 1,000 clients and 0.5 MB/s, in debug builds, on eight cores of a machine whose load was near 100. Each row is one run.

| Trigger | Records never acknowledged at `be4587b` | With H1 and H26 fixed |
|---|---|---|
| `servers` | 9,183 | 0. It was also 0 with only H1 fixed |
| `coordinators` | 0, so this size doesn't show the bug | 0 |
| `coordinators-and-server`, `pause`, `shared-cores` | Not run | 0 each |

Four of these eight runs exited 2, because the machine fell short of the offered rate before the outage. In three pairs of cold starts, the rates of the first ten seconds were alike before and after the fixes.
In a fourth pair the newer build carried a fifth of the load, but other tests had just been started on its cores.

In the simulator, against stand-ins for the coordinators, a client with 300 files had every answer within 1.0 s of the end of a partition of a minute or more. A failover of the leader just after that, with the timeout at 8 s,
was noticed in 0.3 s at the median and 0.8 s at worst, against 0.06 s and 0.12 s for a client that had met no trouble (40 seeds each). The timeout falls only with answers, so an idle client keeps that delay.
`a_long_partition_slows_neither…` limits both times.

A second independent review attacked the patience with handshakes, in the simulator, with eight seeds each. A new client's append to a paused primary took 0.43 to 0.48 s, and 0.55 s at most if a secondary was paused too.
An idle writer's took 0.48 s at most. A client that was cut off just after its connection was accepted waited 5.8 s, which became H73. `a_new_client_leaves_a_primary…` limits the first and the last.
In one run, an appender needed a new lease while the coordinators had all the connections that they allow, and it went on within 50 ms of there being room.
