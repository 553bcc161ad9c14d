# How a node is shared

This is the security guide's account of the mechanisms, as of 0.2.0. [The limits](../docs/reference/limits.md) has those that a user can meet.

A node shares what it has between **principals**. A principal is a token, or a monitor's or a gateway's certificate. In an open cluster,
and for an *unauthenticated* connection, which has yet to make an authorized request, it is an IP address, or an IPv6 /64. Coordinators, chunkservers and operators
aren't counted. In an open cluster, a connection is taken for one of theirs once it makes a request that only they may make. [The journal](fair-shares.md) has the reasons.

| | For the node | Beyond it |
|---|---|---|
| A handshake | 5 s. A chunkserver's kernel first holds a connection that sends nothing for a second | The connection is closed |
| Unauthenticated connections, and HTTP on a node's port | 8,192 | The oldest connection of the address that has the most is closed |
| Clients' connections | 65,536 (`--max-connections`) | The oldest connection of the principal that has the most is closed. If the newcomer's principal has about as many, the newcomer is refused |
| Both together | Three quarters of the limit on open files, and an eighth of that is kept for unauthenticated connections | The same |
| A message from a client, gateway or monitor of a secured cluster | 16 KiB, with a payload of 1.06 MiB | The connection is closed |
| Payloads over 64 KiB that are arriving, or waiting for their lease's queue | 128 MiB | The connection isn't read |
| Requests in flight, and their replies until they are read | 256 MiB, and 9 MiB a connection | The connection isn't read, and tails get no bytes |
| Requests in flight on an unauthenticated connection | 16 KiB | The connection isn't read |
| Unread replies that were longer than their requests declared | 64 MiB a connection | The connection is closed |
| `Check`s and reports of damage | One at a time on each disk, for half of its time | Principals get equal shares of that time, and requests for one replica share a scan. Refused after 10 s |
| Searches of the trash, dry runs, and the search for files that are outside a new width | One at a time | Principals get equal shares of the time. Refused after 10 s |
| Any node's threads, for the handshakes, pings and HTTP requests of unauthenticated connections | Eight tasks of a busy address's are ready to run on each of half the threads, or just one if it is costly | Addresses get equal shares of the time, and other nodes' calls don't wait behind the rest |
| A coordinator's or a chunkserver's threads | Eight tasks of a busy client's are ready to run on each | Principals get equal shares of the time |
| Clients' changes on their way through the Raft log | 512, and no more than can be applied in 1 ms plus the time of a sync | Principals get equal shares of the time. Refused after 10 s |
| The Raft log, in memory and on disk | 192 MiB | From a quarter of that, fewer of clients' changes are let in at once, and at all of it none. From half, a follower that is behind is sent a snapshot |
| Leases that are being ended under one removed directory | 64 | Each seal ends one more. `rm` returns when all have ended |
| Leases that are granted for the sake of a token's limits on width | 256 at once, or 512 to narrow files, and then 10 a second | A file starts with one lease, and is widened or narrowed later |

**The cost of a request** doesn't grow with leases or files that it doesn't name. One that names a large directory works through it over several entries of the log, or on a
copy of the catalog that holds up nobody. [The journal](cost-of-a-request.md) goes through each kind.

**Shares of a coordinator's time.** A request is charged for the time that it really takes on a thread, and a change also for its bytes and for the time that it takes to apply.
The principal that has been charged least goes next, and one that is alone gets all the turns. None is passed over more than 256 times, plus twice for each that is waiting. A call that a follower relays is charged to its client, and so is a file token.
The requests of chunkservers and operators, and the leader's own changes, such as seals, wait for no turn and aren't held back when the leader's log is full.
Clients' changes also slow down as the logs of a quorum of followers fill, which leaves room there for seals.
[`tallyfs-lab tenants`](../testing/lab/README.md) tests this with every kind of request, and [the journal](sharing-the-leader.md) has the figures.
Under a flood of any one kind, another tenant's append to a new file had a p99 of 15 to 136 ms, and under all kinds at once, 90 to 226 ms, on a machine that was shared. On a quiet one, the worst of those floods gave 25 to 40 ms.

**Shares of memory.** One principal gets at most half of the 128 MiB for payloads and of the 256 MiB for requests, and a third for any one file, and less when others are using them. When several wait,
the one that holds least goes first. Each connection also has 64 KiB of each to itself, so small requests don't wait for other connections' large ones. A request counts
for its longest likely reply and 41 KiB, so a principal has about 2,000 in flight, and one more for each connection. A long poll counts for 5 KiB, and an append for its reply alone.

**Stalls.** A payload counts for nothing until 64 KiB of it have arrived. While under a quarter of the memory for payloads is in use, it then counts for at most
320 KiB until that much has arrived too. It takes none of its lease's queue until all of it has. Its first 64 KiB may take 10 s, and so
may the rest. A client that has used more than its connection's own 64 KiB, and then reads under 64 KiB in 30 s, is disconnected. While somebody is waiting for memory, 64 KiB must move
in 1 s for a payload, and in 3 s for replies. When a client hangs up, its reads, tails, lists, checks, opens and requests for leases are cancelled. A connection that isn't being read
is probed every second, so its hang-up is noticed too. Other changes run to their end, and count against their principal's share meanwhile. If they fill it, its connections' own 64 KiB are no longer available to new requests.

## What a client can store

| | The cluster | One token | Past that |
|---|---|---|---|
| A path, after any `mkdir`, `mv` or `undelete` | 4,096 bytes, and 64 names deep | The same | Refused |
| Names: files, directories and consumers, with the trash | 20 million | 250,000 | Refused, until some are removed and the trash is emptied |
| Leases that aren't sealed: one for each file being appended to, and up to 64 for a wide one | 400,000, and 50,000 for each server | 100,000, leaving room on each server for as many as it has in all, up to 25,000 | Appends to a further file wait for one to go idle, and no file is widened. A wide file's writer whose lease has lapsed waits too, until another of the file's is handed over |
| Chunks, however short, with the trash | 200 million | 100 million | A file gets no further lease, so its appends are refused from its next hand-over, until some chunks are trimmed or purged |
| [Bytes](../docs/guide/space.md), in one copy, with snapshots and the trash | What the disks hold, and any quotas on directories | Half of that in a new cluster. An upgrade adds no limit | Appends are refused within a few seconds |
| Answers that are kept for retries | 100,000 | No fixed share | A token that has over 10,000 loses its own oldest. If none has, the oldest of all goes, provided that it is 50,000 log entries old, and otherwise the token that has most loses its oldest |
| Producers that have an epoch | 250,000 | As many as its quota of names | The token that is at its limit, or has most, loses its least recently used one. That shipper gets 410, and asks for a new epoch |
| Numbered batches, each of which is remembered for ten minutes | About 1 million. Above 500,000, only 830 more are taken each second | An equal share of that rate | The batch waits, and gets 503 at the gateway's timeout |
| Tokens, which only an admin at `/` can make | 10,000, and 10,000 revoked in 15 minutes | | Refused |
| Entries in primaries' tables of writers | 16,384 for each lease, and 4 million more for each server | 262,144 for each lease, and at most half of what other tokens leave of a server's | The lease is handed over |

- Each move of a wide file's lease uses up its range, of up to 32 GiB of offsets. Once a file has used a sixteenth of its 2^32 chunk indices, each range is at most four chunks, and four more for each that the leases before it filled.
  So a token that has two leases moved a second needs years to use them up. Such a file's new leases are handed over more often while their load grows, and may run out during an election.
