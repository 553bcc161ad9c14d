# H73: A cut in the middle of a handshake stalled a writer for 5.8 s

## How it showed

A review of [H1's fix](H01-retries-buried-the-leader.md) cut a client off from its primary just after the primary's machine had accepted its connection. The append took 5.8 s. Before that fix it took under a second.

## Cause

A writer gives an accepted connection 5 s to finish its handshake, since writers that began again sooner kept servers from ever catching up. A cut link and a server that is behind are both silent, so the writer can tell them apart only by sending something.

## Fix

While a handshake is slow, the writer *probes* the primary's machine: it opens a TCP connection, and resets it at once. A chunkserver listens with `TCP_DEFER_ACCEPT`, so its kernel answers a probe, but puts a connection in the accept queue only once that has brought bytes.
A crowd's probes therefore cost the server's process nothing, and can't overflow the queue.

If neither of two probes is answered within 500 ms, the writer reports the primary. It does the same while a ping's own handshake is slow. It keeps its connections until the lease has moved, or the 5 s are over. A client's leases on one server share their probes (`client/src/append/primary_check.rs`).

We considered three other ways, and built none of them. TCP's keepalives count in whole seconds. Bytes for the kernel to acknowledge would need a place in the middle of TLS's handshake. Asking the leader would add to its load in just the storms that H1 was about.

## Test

```sh
cargo test --workspace --test leader cut_off_in_a_handshake
cargo test --workspace --test appends cut_off_late_in_a_handshake
cargo test --workspace --lib probes_take_no_place
cargo test --workspace --test appends a_full_accept_queue
```

The first two fail without the probes. The third checks on a real kernel what the simulator assumes. The tests of H1 still allow each writer one accepted connection, and no report.

## Cost

A client sends about two probes a second to each primary whose handshake has taken over 300 ms. A chunkserver accepts a connection that sends nothing a second later than before. No message changed.

A full accept queue drops probes too, so the writers whose handshakes are under way then report the primary, as those that can't connect always did.

## What is left

A proxy that accepts connections for a server answers the probes too, so behind one the wait is as long as before.

## Review

An independent review gave the simulated network an accept queue that can fill, and found that the fix brought back a part of H1. A full queue drops probes, and then the ping that followed them, so writers that had a place in the queue
gave it up and began again. Unanswered probes now cause a report and close nothing. The fourth test failed before that change. The table gives one run for each cell, in which the primary takes 30 ms over each connection.

| Writers, and places in the queue | With no probes | As first fixed | Now |
|---|---|---|---|
| 100 and 32 | 5.2 s, 173 handshakes, 102 reports | 6.4 s, 211, 170 | 5.2 s, 171, 111 |
| 300 and 100 | 15.7 s, 523 handshakes, 1,366 reports | 18.2 s, 605, 1,695 | 14.8 s, 491, 1,354 |

It then ran real processes in a network namespace, whose firewall passed a writer's first SYN and nothing more. The append took 0.9 to 1.0 s, with and without SYN cookies, and there was no failover. One lost probe moved no lease.
A long round trip wasn't run. By reading, a probe gets the same 500 ms as a ping. A client has at most two probes open to a server, and a reset leaves no port in use. The caller speaks first in every protocol on a chunkserver's port.

## A handshake that ends just before the first check

In a crowd of 100, one client made a second handshake. Its first had ended just before its check of the primary began, so the connection was open and had yet to bring a reply, and the client sent a ping.
Such a connection now gets one `stall_timeout` (100 ms) for its first reply. So a primary that falls silent between a handshake and its first reply is reported that much later.
