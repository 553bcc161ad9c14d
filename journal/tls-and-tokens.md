# TLS and tokens

[docs/security.md](../docs/security.md) says what was built. This is why. The options that lost were reasoned about, and
not built.

## How a chunkserver knows what a client may do

Tokens are scoped by path. A chunkserver knows only file ids, and a file keeps its id through a rename.

| Option | |
|---|---|
| Send the token, and have the chunkserver ask the coordinator | Each first touch of a server waits for the coordinator, which adds a round trip to every failover and stops reads during an election. And any chunkserver could collect admin tokens |
| Signed tokens that name paths | A chunkserver would need every file's path, and to hear of every rename |
| A file token for each file, shown once on a connection | A table for each connection, to be bounded at one end and mirrored at the other |
| **A file token for each file, with every request** | About 55 bytes and one keyed hash a request, and no state |

`rpc` puts the file token after the request in the same message, so no request's type changed, and an open cluster's requests
are the same bytes as before.

A file token's time is the coordinator's, which a chunkserver reckons from its last view and its own monotonic clock. Otherwise
one stepped clock among thousands would refuse every append. Revocation could have changed the key behind passes, but
then every client would need new passes at once, while servers disagreed about the key for a heartbeat. So views list the
recently revoked tokens.

The price is that a file which leaves a token's path stays within reach for up to a minute, and that every chunkserver can
forge passes. Signatures would mend the second, at the cost of a cache of verified passes. It wouldn't buy much while
chunkservers may copy any chunk from each other.

## Certificates

They name a role, and not an address: addresses change, and `advertise` needn't be what a client dials. Since no node has
the authority's key, adding a server is copying a file. The first plan had one `init`, but a coordinator can't be called
safely before it has credentials, so `init` has an offline half.

`member forget` takes the operator's certificate. It runs when there is no leader, and so when nobody can say whether a
token has been revoked.

## Unread tails

A `Tail` could bring 4 MiB and declared nothing, so one connection could have 73,000 of them buffered. Declaring its size
would have set that room aside for the whole long poll, and a few dozen idle files would then block a connection. Its bytes
are optional anyway, so they are left off when the caller is behind.

## What it costs

Orchard in RAM, 7 GB a run, on 32 cores that other work kept at a load of about 130. Four runs of each, in turn:

    scripts/bench orchard --dir /dev/shm --max-disk-gb 7 --warmup 0.5 [--secure]

| | Servers' CPU s/GB | Clients' CPU s/GB | MB/s |
|---|---|---|---|
| Before any of this | 5.4 to 6.3 | 1.4 to 1.6 | 359 to 1,391 |
| Open | 5.4 to 6.3 | 1.4 to 1.6 | 343 to 1,162 |
| Secured | 7.5 to 11.8, median 7.9 | 1.9 to 2.4 | 325 to 725 |

The throughputs are mostly the other work's noise. The CPU figures say that an open cluster pays nothing, and that TLS
takes about a third more. So **where CPU is the limit, expect about 75%, which misses the goal of 85%**.

Where the disk is the limit, TLS costs no throughput that we can see. Orchard on [a quiet VM](performance-until-0.1.0.md), as medians of three runs in turn, with their range:

| | MB/s | Servers' CPU s/GB | Read back, MB/s |
|---|---|---|---|
| Open | 336 (306 to 468) | 18.1 (17.7 to 18.4) | 7,740 (7,610 to 7,940) |
| Secured | 339 (333 to 343) | 23.0 (21.1 to 23.2) | 5,940 (5,760 to 6,150) |

That is 101%, and 72% in the round where the open run was fastest. Reading back is bound by CPU, and keeps 77%.

Each byte is encrypted three times and decrypted three times. Even so, AES-GCM was only 5% of a secured run's profile,
against 11% in `memmove` (not all of it for TLS) and 4% in the allocator: rustls allocates and copies each 16 KiB record.
What is done about it so far is AES-128, reading the socket 64 KiB at a time rather than rustls's 4 KiB, and writing up to
256 KiB in a call. Those weren't measured one by one. rustls has since been kept only for the handshake and the keys, and
[the records are framed outside it](tls-records.md).
