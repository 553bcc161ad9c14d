# What the gateway can promise a shipper

A shipper knows two things to do with a batch: send it again, or drop it. Most of the gateway's decisions follow from that.

## One oversized line

A line over 256 KiB can't be a record. The obvious answer is 413 for the batch, with nothing appended. To see what a shipper
makes of that, we pointed syslog-ng 3.38 (`time-reopen(1)`, one line) at a server that always gave one status, for 12 s:

| Status | Sends | So it |
|---|---|---|
| 400, 413, 429, 503 | 12 | Retries, and holds up every line behind |
| 422 | 1 | Drops the batch |
| 503, with `response-action(503 => retry)` | 3 | Drops it after three tries. The action that sounds safe is the one that loses data |

| Option | Result |
|---|---|
| Refuse the batch with 413 | syslog-ng is stuck behind it. A shipper that drops on 413 loses 999 good lines |
| Append the rest, and say 413 | syslog-ng appends the 999 again every second |
| Append the rest, and say 200 | 200 no longer means that everything is stored |
| Cut or split the line | A torn record |
| **Append the rest, and say 422** | Only that line is lost, the reply says which, and the shipper moves on |

A 4xx that has had an effect is a surprise to a script, so `?oversized=refuse` gives all or nothing, and 413 always means that
nothing was appended. A batch of nothing but oversized lines is thus a 413, which the documented configuration drops.

## Recognising a retry

These were reasoned about, not measured.

- **Make the producer a writer id, and its numbers the writer's.** This looks like exactly-once for free, and loses records. S8
  needs a number never to be reused, and a restarted shipper counts from 0 again: readers would drop its new, acknowledged records as
  duplicates. S9 needs a resend to say where its first send can be, which a second gateway can't know.
- **Remember each producer's highest number, and drop anything below.** The same loss, and parallel workers arrive out of order.
- **Wrap each record in an envelope with producer and number.** This works across gateways, but changes what readers get. A shipper
  that wants it can put an id in its own records.
- **Chosen at first: remember acknowledged batches, by a keyed 128-bit digest of file, producer, number and records.** A hit means that these
  very bytes are on three disks at those offsets. Forgetting costs a duplicate, never a record. It covers the common retry, a
  timeout during a failover, but not a second gateway.
- **Chosen now: have the coordinators remember each batch's writer.** [W33](bugs/W33-a-retry-at-another-gateway.md) has the design.

## Memory

Reserving by `Content-Length` would let eight idle sockets hold the whole budget, and says nothing of gzip. So a request claims
memory as bytes arrive or are decompressed, and gets 429 rather than waiting. Peak resident memory (`VmHWM`), with the default
512 MiB budget and 8 threads, one run each:

| Load | Peak | Replies |
|---|---|---|
| 200 posts of 8 MiB at once | 469 MiB | 29 × 200, 171 × 429 |
| 200 gzip bombs of 1,000 MiB, each unpacked on its own thread | **1,206 MiB** | 21 × 413, 179 × 429 |
| The same, four unpacked at a time | 545 MiB | 173 × 413, 27 × 429 |
| 50 readers that have stopped reading; records of 16 KiB, and of 20 bytes | 429 and 621 MiB | |

We had assumed that the budget alone bounded the process. The second row showed that it doesn't; the likely cause is the
allocator keeping freed buffers for each of many threads. The last row is the client's read-ahead, 9 to 12 MiB a reader, and is
why reads have a limit of their own.

## A name lookup for each request

Requests share one appender a file, since a writer each would fill the primary's table (S8). But each still asks the coordinator
what the name means. A cache would acknowledge records into a file that had just been rotated away. The price is a round trip a
request, and that the gateway can't append while the coordinators have no leader. [The costs](edge-costs.md) show it for a
lone writer; batches hide it.
