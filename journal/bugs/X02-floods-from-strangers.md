# X2: Anyone who could reach a port could cause elections and failovers

## How it showed

In an independent review, one thread opened 8,000 connections without credentials, and had each send a TLS ClientHello, a few hundred `GET /health`, or pings.
At the leader that caused an election, and at a primary a failover.

## Cause

Handshakes, HTTP and the handlers of pings ran as ordinary tasks, so thousands of them could be ready ahead of Raft's heartbeats and of other nodes' keepalives.
Only a coordinator had a scheduler, and it covered only a connection's loop and authorized requests.

## Fix

Every coordinator, chunkserver and gateway has a fair queue for unauthenticated connections, by address, with a turn for each of half its threads. A connection takes a turn each time that it is polled, from its
first byte until it shows the certificate of a node or an operator, or makes an authorized request. The handler of a request that anyone may make runs in its connection's share.
So another node's call waits behind a few pieces of strangers' work, however many are ready.

## Test

```sh
cargo test --workspace --test strangers
python -m pytest testing/interop -k strangers_cause_no_election
```

## Cost

A crowd of honest handshakes from one address gets half of a node's threads, where it had all of them. That was not measured.

## What is left

A client's new connection can't be told from a stranger's until its handshake ends, so a client that shares an address with a flood waits in the flood's line to connect. Its open connections are not affected.

## Review

An independent review ran the four floods of the leader and the primary five times, four at once on four cores of a busy machine, and saw no election and no failover.
It then flooded a chunkserver that had yet to be connected to. From one other address that did no harm. From the nodes' own address, or from 6,000 addresses, appends failed, which is [X9](X09-floods-keep-new-connections-out.md).
