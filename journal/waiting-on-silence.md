# Waiting on silence

A dead process resets its connections, and a failover follows in milliseconds. A partition says nothing, and each of these was
someone waiting out a timeout that had been sized for something else. Figures are from one run each on a busy machine.

## A client cut off from its primary

It waited 1 s, pinged, and gave the ping 1 s. Now those are about 300 and 500 ms. A false alarm costs a short chunk, and the
coordinator already backs off when a file keeps moving.

## A leader cut off along with a rack

An election takes 0.8 s, but a client's long poll to the old leader had 2 s to run. A shorter timeout would abandon a leader that
is merely slow, and add to its load. So an overdue call asks the *other* members who leads, and is broken off only when one of them,
confirmed by its quorum, says that it does.

At first that began after 400 ms for everyone, and a seed still took 1.5 s: the new leader gives a server 300 ms to take up a lease,
and suspected two whose heartbeats were still waiting on the old one. Servers now ask after 100 ms.

With both changes, the longest stall in `testing/lab/scenarios/partitions.toml` went from about 2 s to 1.1 s.

## A leader that only its quorum can reach

Raft is content with it, and nothing could get a lease. Stepping down whenever the servers fall silent would pass leadership round
for as long as they were really down, and might pick another member that is cut off. Relaying through followers would need orders to
be relayed too. Instead each member counts the calls that come to it for the leader. If one has turned away over twice as many as
the leader has seen, for three heartbeats running, the leader hands over to that one. Servers and clients are counted apart.

A minority that can't reach the leader stays cut off, unless the leader [has too few servers without it](bugs/H28-one-cut-link-stopped-three-servers.md). If servers and clients can reach only different members, leadership goes back
and forth.

Counting clients was a mistake, since any of them could then depose a leader. [Followers now relay for them](a-clients-word.md).

## Leases placed on a dead rack

Nobody reports a dead server that holds no lease, and being idle it is the first choice for the next. Now two suspects in one rack
bench the rest until their next heartbeats, as long as two other racks are left. On killing 40 of 200 servers, 35 of 147 failovers had
been of new leases. In two runs afterwards, 0 of 120 and 1 of 124 were.

`crates/coordinator/tests/coordinator/leader/partitions.rs` has the first three, in simulated time.
