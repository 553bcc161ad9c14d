# X9: A flood from a node's own address, or from thousands, keeps its new connections out (open)

## How it showed

In an independent review, 6,000 connections sent a TLS ClientHello to one of three chunkservers, again and again, before any other server had connected to it. It was a debug build, on four cores of a busy machine.

| The flood came from | Appends to new files | Failovers |
|---|---|---|
| One other address | Eight took 0.2 s each | 0 |
| The nodes' own address | Seven of eight were still waiting at their 15 s timeout | 47 |
| 6,000 other addresses | Both were still waiting at their 8 s timeout | 9 |

Before the fix of X2, all three floods caused failovers (3, 5 and 4 in two appends). But the second append then got through in each, so the last two cases may have become worse, since handshakes now get only half of the threads.

## Cause

Until its handshake ends, a node's connection can't be told from a stranger's, so it takes [its address's turn](bug-X02-floods-from-strangers.md) among theirs. A primary that can't connect to a replica in time has its lease failed over.

## Fix

There is none. It needs a way to know a node before its handshake, such as a port for nodes alone, or a secret in a connection's first bytes.

## Test

```sh
cargo test --workspace --test strangers same_address
```

It is marked as expected to fail.

## Cost

Connections that are already open are not affected. A firewall has to limit the rate of new connections from outside the cluster, and no untrusted program may share a node's address.
