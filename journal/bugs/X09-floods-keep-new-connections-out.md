# X9: A flood from a node's own address, or from thousands, keeps its new connections out

## How it showed

In an independent review, 6,000 connections sent a TLS ClientHello to one of three chunkservers, again and again, before any other server had connected to it. It was a debug build, on four cores of a busy machine.

| The flood came from | Appends to new files | Failovers |
|---|---|---|
| One other address | Eight took 0.2 s each | 0 |
| The nodes' own address | Seven of eight were still waiting at their 15 s timeout | 47 |
| 6,000 other addresses | Both were still waiting at their 8 s timeout | 9 |

Before the fix of X2, all three floods caused failovers (3, 5 and 4 in two appends). But the second append then got through in each, so the last two cases may have become worse, since handshakes now get only half of the threads.

## Cause

Until its handshake ends, a node's connection can't be told from a stranger's, so it takes [its address's turn](X02-floods-from-strangers.md) among theirs. A primary that can't connect to a replica in time has its lease failed over.

## Fix

The credentials of coordinators, chunkservers and operators now include a secret that they share, the node key. Before TLS, such a caller asks for a random challenge, and answers it with a keyed hash.
Checking that takes microseconds, and has a queue of its own. The handshake of a caller that answers rightly waits for no turn, and its connection is never evicted. The key grants nothing else, and the certificate is checked as before.
[X10](X10-a-flood-of-challenges.md) later replaced the challenge by a proof in the caller's first bytes, which takes no round trip.

## Test

```sh
cargo test --workspace --test strangers
cargo test --workspace --test e2e node_key
```

The first case was run again with five appends to new files, on four cores of a busy machine, while 6,000 connections kept sending a ClientHello.

| The flood came from | At `c36d60f`, release build | With the fix, debug build |
|---|---|---|
| The nodes' own address | All five were still waiting after 8 s, with 19 failovers | Each took 1.0 s at most, with no failover |
| 6,000 other addresses | All five were still waiting after 8 s, with 23 failovers | Each took 1.0 s at most, with no failover |

## Cost

Each new connection from a node or an operator takes one more round trip in a secured cluster, and [the wire format](../../docs/reference/wire-format.md#hello) changed. Credentials that were made earlier
have no node key. They work as before, and have to be made again with `tallyfs certify` to get this protection.

## What is left

A client has no secret that a chunkserver could check, so its new connection still waits for its address's turn, behind at most 8,192 strangers' handshakes. That was the second that the appends above took.

## Review

An independent review ran nodes and an operator without the node key beside others that have it, which is now a test, and all worked. It found no way to pass for a node, and strangers that sent their answers a byte at a time delayed an append by about a second.
A flood that opens connections faster than they are accepted still keeps nodes waiting ([X10](X10-a-flood-of-challenges.md)).
