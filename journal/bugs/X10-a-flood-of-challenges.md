# X10: A sustained flood of new connections keeps others' out (partly open)

## How it showed

An independent review attacked the fix of [X9](X09-floods-keep-new-connections-out.md). Two processes for each of a coordinator and a chunkserver opened connections as fast as they could, from the nodes' own address, and kept their newest 7,000.
An operator then appended to six new files, with a timeout of 8 s. This was a debug build, on 12 cores of a busy machine.

| Each connection sent | An append took |
|---|---|
| A ClientHello, to the gateway, as a control | 0.1 s |
| A ClientHello | 0.3 to 1.3 s |
| A request for a challenge | 2.3 s up to its timeout |
| That, a wrong answer and a ClientHello | 2.6 s up to its timeout |

There was no failover in that run. An earlier one, on cores that were shared with other work, had 28 in the last kind of flood.

## Cause

Each step of the challenge waited for a turn behind the other connections of its address, and that cost most. Under the flood of requests for a challenge, an operator's `ls` took 0.7 s at the median
and up to 4 s, while a bare TCP connection opened at once. The kernel's accept queue was the lesser cause. It overflowed now and then, and TCP waits a second before it repeats an attempt that was dropped.

## Fix

There is no challenge now. A caller that has the node key sends a proof in its first bytes (`rpc/src/node_proof.rs`), and reading those takes no turn. The proof is a keyed hash of the time and a random number.
It travels in the clear, so a node takes each only once. It remembers the newest 16,384, and refuses any that is older than those, or over an hour from its own clock.

Such a caller also tries to connect again every 100 ms, beside its first attempt.

| `ls` under that flood, for 15 s on eight cores of a busy machine | Median | Longest | Over 1 s |
|---|---|---|---|
| Before, release build | 0.69 s | 3.97 s | 5 of 14 |
| With the proof, release build | 0.17 s | 1.22 s | 1 of 68 |
| With the retries too, debug build | 0.22 s | 0.55 s | 0 of 52 |

## Test

```sh
cargo test --workspace --test strangers
cargo test --workspace --lib a_proof_is_accepted
```

`strangers_that_connect_faster…` first checks that a node gets in beside a flood that is accepted in time. It then demands the same beside one that isn't, and failed until [the gate](#the-gate). It [replaces](../replaced-tests.md#a-flood-of-new-connections) a test of real processes.

## Cost

[The wire format](../../docs/reference/wire-format.md#hello) changed, and a node's connection takes one round trip fewer. A node whose clock is an hour out has no priority over strangers.
Someone who can read the network can use each proof that it sees once at each other node, and again after a restart. That gains it one handshake out of turn, and no right.

## The gate

The kernel's accept queue is first come, first served, so strangers that connected faster than a node accepted still kept other nodes out. Only a filter ahead of the queue can help, and a socket filter on the listener is one.
A secured node attaches it while its queue is three quarters full, or has over 256 connections after a second in which it never emptied (`rpc/src/gate.rs`). It drops every SYN that lacks a pass, which is 8 bytes derived from the node key.
Every other retry of a node carries its usual proof in the SYN, by TCP Fast Open, with the pass as the proof's random part. An older node sees an ordinary proof, so this needs no level. Nothing needs a privilege.

| Option, by reasoning | Why it lost |
|---|---|
| A second port | Strangers can flood that too |
| Admit known addresses | A server doesn't know a peer's address before their first lease, and a stranger may share it |
| A secret set of source ports | It is found by trying, and NAT changes it |
| A second queue by `SO_REUSEPORT` | Seals rely on only one process listening at an address |

`only_a_caller_with_the_pass…` in the runtime's tests checks the filter on a real socket. It costs a secured node one more system call for each connection. A crowd of honest clients that outruns a node for over a second now waits in TCP's retries, and not in the queue.

## What is left

A client has no pass, so its new connection competes with the strangers'. A writer that can't connect reports its primary, which fails its lease over, within its token's limit. `strangers_that_connect_faster_than_a_node_accepts_keep_no_client_out` is expected to fail.
Nodes are no better off than before if the network drops a SYN with data, if a stranger reads the pass off the network, or if it completes handshakes that it began while the gate was open. Connections that are open carry on, and nothing is lost.

[SECURITY.md](../../SECURITY.md) counts denying service with no credential as a vulnerability, and makes no exception for this. [The security guide](../../docs/security.md) lists it as not covered.

## Review

An independent review ran all 16 tests of `test_hostile_clients.py` on a release build, and they passed. It only read the proof's code. A proof that is replayed, or that wins a race with its original, gains one handshake that takes no turn
and isn't counted, for 5 s at most. The connection is then closed unless it has a node's certificate, and the original loses only its priority. A secured node gives an open cluster's preamble no priority.

One weakness is left. If a caller whose clock is less than an hour ahead makes over 16,384 connections, a node refuses the proofs of correct clocks until they have caught up. That too costs only priority. `a_busy_caller_whose_clock_is_ahead…` shows it, and is expected to fail.

What is left of this bug breaks promise 89 of [the frozen list](../../testing/promises/PROMISES.md).
