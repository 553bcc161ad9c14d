# Servers learn and forget leases only through heartbeat replies

## The problem

Three rules pull against each other.

- A replica must be fenced "even if it had never heard of the lease", or a late grant revives a lease that has been sealed.
- A live replica must remember how far it synced until the seal, or it reports too little (S10).
- Everything must be bounded, so at some point a server has to forget both its fences and its reports.

And a primary must count its lease from when it *asked* (S3), though for a new lease it is a client that does the asking.

## Options

These were argued, not measured: two of them are unsafe.

| | Outcome |
|---|---|
| The primary's first batch tells the secondaries of the lease | No extra round trip. But a secondary can never forget a fence: a delayed first batch would take the lease up again, and if that secondary was the only one to answer the fence, the old primary can acknowledge past the end |
| The coordinator pushes grants and seals, and fences expire on a timer | Safety then rests on a bound on message delay, which a paused process breaks |
| The coordinator pushes grants stamped with their log position | Safe, but there are two ways to learn of a lease, and the first term has to be counted from the echo of some earlier heartbeat |
| A heartbeat's reply lists *all* the server's unsealed leases as of a log position, and nothing else adds or removes one | One path. A fence needs remembering only until a heartbeat reply at or past its position arrives. The primary always has asked |

## The choice

The last, in `chunkserver/src/leases.rs`. Its cost is in the failover: after the grant commits, the leader nudges the three
servers, each sends a heartbeat, and the leader confirms its quorum before it answers. That is three round trips and no
sync. A reply now [gives only the difference](incremental-heartbeats.md) from the last, which comes to the same list.

It brought something that we hadn't looked for. Clients are told of a lease only when all three have answered the notification,
so a lease placed on a server that has just died is ended before any record is sent to it, and no append ever has to wait
at a primary that hasn't heard of its lease. Such a wait would have held up every other file on the same connection.

A graceful hand-over needs no fence at all. The primary pads its last chunk and waits for the commit, so every chunk is
finished, keeps its version, and needs no word from the secondaries.
