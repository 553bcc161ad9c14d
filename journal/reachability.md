# Health means that peers can move data to a server

**Chosen:** the leader has other servers send each server a full-sized echo on a new connection. [The protocol](../docs/recovery.md#failover) has the rule and its limits.

## The problem

An independent check put three of six servers behind a firewall that rejected incoming connections. `cat` failed, while `status` said "healthy", and nothing was copied in six minutes.
It also had a primary drop packets over 1,500 bytes. An append of 10 kB waited out its timeout, with no failover. Heartbeats go outward, and they and pings are small.

## The options

These were compared by arithmetic for 4,000 servers. Only the last was built, and it hasn't been run at that size.

| Option | Cost | Why it lost |
|---|---|---|
| Pad the heartbeats and their replies | 80 MB/s at the leader | It misses the firewall |
| Pad the keepalives between peers | 200 kB/s for each busy pair | A server with no lease is never tried |
| The leader calls each server every 10 s | 400 handshakes a second | One faulty observer would condemn every server |
| Count the failures that peers report | None | A reader's failure isn't reported, and an idle server is never tried |
| The leader asks peers, as SWIM's indirect probe does, within a fixed budget | 20 handshakes and 400 kB a second at the leader, and twice that after an election | Chosen |

The witnesses' failures are trusted only if none succeeds, and only from witnesses that have just moved data with the leader. The leader's own success doesn't pass a server that two peers have failed to reach,
since data goes between servers. Witnesses were at first drawn only from the servers that are up. With a firewall between all servers, that would leave the coordinators to pass each one again, so while fewer than
three are up, any running server is asked.

The peers can't see a fault that lies only between a writer and its primary, and their verdict takes about ten seconds. So a stalled writer sends its own echo, and asks for a hand-over as it does for a
primary that it can't ping. Reporting every connection that is silent for a second would have been simpler, but backpressure looks the same.

An unreachable server still counts as running for `server forget` and for the check of cloned disks, and its leases still run out only by its heartbeats.

## Tests

`cargo test --workspace --test stories network_faults` and `testing/interop/test_network_faults.py` failed before the fix, but for the stories of faulty observers and of a firewall between all servers, which guard against the fix itself.
The nemesis has the fault `WrongMtu`.

## The checks, as of 0.2.0

A heartbeat shows only that a server can send small packets. So the leader also has another server open a new connection to it, and move 10 KiB there and back within 3 s. If that hasn't succeeded after 0.5 s, up to
four more servers try, and if fewer than two of them give a verdict, the coordinators try too. One success passes the check. The leader's request and its reply are as large, so a node that can't move data gives no verdict.

A server is *unreachable* once its checks have failed for 3 s, the last with two or more witnesses. It then counts as down: its leases are handed over, it gets no new ones, and its grace period runs, across elections too.
If only the leader could try, `status` raises an alarm and nothing else follows. No safety rule rests on any of this.

Each server is checked every 10 s. It is checked within about a second when it is new to the leader, is the suspect of a failover, is reported by a writer, or failed its last check. The leader begins at most 20 checks
of each kind in a second, so among 4,000 servers an idle one's fault may take 200 s to be found.
