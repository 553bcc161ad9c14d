# Levels, and upgrading one node at a time

## The problem

Every change to the wire stopped all servers and clients at once, and every change to a stored format needed a second cluster. Postcard has no tags, so
one new field in a shared type changed a dozen messages. A trial of the product named this as the first reason not to adopt it.

## The encoding

| Option | Encoding and decoding an acknowledgement | Why not |
|---|---|---|
| Postcard, with a new method for each change | 64 ns | One field of `ChunkDigest` would fork twelve methods |
| **Postcard, with one level for the cluster** | 64 ns | Chosen |
| prost | 66 ns | Tags would touch some 280 types. They would still need a level, since a member that skips a field diverges |
| minicbor | 80 ns | The same |

The times are from a prototype, on one core of a busy machine. Speed didn't decide it. Finalizing is left to an operator because it can't be undone.

## How a caller learns the level

The first design had each caller ask the leader, and ask again when a reply was refused. It was dropped before it was built, for three reasons. A `Hint` is dropped without any
refusal, so a running caller would never learn to ask for it. Members that recover after a restart talk to each other while there is no leader. And a refusal that replaces
a reply says that nothing changed, when the request has been carried out.

The hello can't carry the level, since 0.1.0 rejects any change to it. But 0.1.0 ignores a message whose call number is 2⁶⁴ − 1. So a node announces its level under that number, ahead of any
reply to a lower level, and a caller asks under it as it connects. That costs one round trip on a client's first connection, and on every connection until the cluster is finalized. It
also identifies old clients, which are those that never ask.

A coordinator refuses a lower level before it acts, so that refusal is true, and the caller can simply send again. We could have served old clients until some reply needed the new
level. They would then fail at an arbitrary later moment, probably during a fault, and every new rule would have to be safe with them. Chunkservers don't refuse, since that would break every
ordered stream of appends at the moment of finalizing.

## The entry that finalizes

It is logged at the old level. At the new one, a member would have to raise its directory's format on appending it. If the entry were then truncated, the cluster would be at level 0 with a
member that couldn't go back, and after a restart a directory's format wouldn't tell the member which level to speak. As it is, anything at level 1 proves that the finalizing was committed. The price is one command that 0.1.0 doesn't know
in a directory of its format. It stops at that entry and asks to be upgraded, and the leader has checked that no member runs it.

## Versions

Heartbeats can't carry a version at level 0, which is when it is wanted. So the leader asks each server's process once, on demand, and asks them all again before it finalizes.

## A trap

The catalog charges a remembered answer to a quota by its encoded size, inside `apply`. A field added to a refusal would have made members of two releases diverge, and a member that loaded a snapshot differ from one that didn't.
An answer is now measured at the lowest level that can encode it.

## What may reach a disk before its format rises

Two writes could come first. A witness of the finalization saved its log position in the old format, which the story of power cuts during the migration noticed, since its cuts fell on that write instead.
And the stamp went by the server's level, which rises a moment before the disk's. A witness now raises the format first, and the stamp goes by the disk's own level.

## Level 2

Level 1 is frozen at 0.2.0, and `testing/interop/releases/0.2.0.tar.xz` is a cluster that its binary stored. Adding a third level showed two places that took "newest" to mean "finalized".

- A primary named its program's newest level in each batch. In a cluster at level 1 every secondary then refused, so no append was acknowledged. Seeds that begin at level 1 found it. A primary now names the level that frames can need.
- A client that asked for the cluster's level counted as current, but 0.2.0 asks too. A client now names its level in a request of its own. That was first sent on every connection, and is now sent only before a request at an older level, so a finalized cluster rarely sees it.
