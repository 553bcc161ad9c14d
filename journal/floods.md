# A quiet file beside a flood

## The problem

Offered twice what it can take, a cluster should keep its throughput, and still serve a quiet file within 250 ms. A primary took up to 64 MiB from
writers, and let a file with nothing queued skip the line for that. But what it had taken was then in line at the disks: more than a second's worth
on a 120 MB/s disk, and a quiet file's sync waits for all of it.

## The options

- **A smaller fixed limit.** One that suits a cheap disk is a few milliseconds of a fast one.
- **A window for each lease**, adapting to its latency. Not built: it shares the disk equally between files, so on paper the 478 writers of the hottest
  would wait tens of seconds while a file with two waited for nothing.
- **A window for the server**, of what it has committed lately. It needs no measure of latency, and grows by itself until the disks are the limit.

## The choice

The last (`chunkserver/src/primary/intake.rs`): 50 ms of commits plus 2 MiB, first come first served. Two kinds of append skip it. One is to a file with
under 64 KiB queued. The other is to a lease whose batches take under 25 ms, so a cluster that keeps up never meets the window, and leases stuck on a paused
server don't hold up the others.

At first that was decided once, on arrival. On a starved machine the quiet file's latency then ran away to seconds. The likely cause was that one burst took it past
64 KiB, its connections joined the flood's line, and the backlog that built up there made the next burst. An append now leaves the line as soon as its own file is quiet,
and the runaway wasn't seen again.

`scenarios/speed/flood-slow-disks.toml` cut to 8 s, on a quiet 32-core VM, before the store had a journal. The disks can take 250 MB/s. Medians of three, but one
run for the first row:

| `queue_time` | Throughput | The quiet file's p99 | Largest chunkserver | orchard's closed loop on such disks, and its p99 |
|---|---|---|---|---|
| 5 s, which is no window | 243 MB/s | Over 1% never answered | 263 MiB | 227 MB/s, 1.3 s |
| 100 ms | 218 MB/s | 336 ms | 147 MiB | 204 MB/s, 1.9 s |
| **50 ms** | 208 MB/s | 256 ms | 138 MiB | 195 MB/s, 2.6 s |

So the window isn't free: it costs a seventh of a saturated slow disk, and the busy files wait longer. It narrowly misses both aims, 250 ms and nine tenths of the
peak, and no setting meets the two at once. A shorter queue shares each sync between fewer bytes, and 300 files with 64 KiB each that skip the line are a queue of their own.
Serving quiet files first at the disk, and not only at the door, is the next thing to try.

With the store's journal, on a busy VM, the whole scenario passed once, with 201 MB/s and 232 ms, and the closed loop made 190 MB/s. The flood's own writers can wait long: with the time to
settle cut from 20 s to 3, as it was for the table, some records sent in the first second were still unanswered 14 s later, which the lab reports under its rule 5.

## When they share a client

A server pushes back by not reading a connection, so a quiet file also waits behind its own client's flood. A connection for each file would cost thousands of
sockets, and the batching of small records. Instead a file moves to a second connection when its answers take over 100 ms *and* it is busy. The commit mark in every
answer already says how fast the whole file grows, so the protocol didn't change (`client/src/append/flood.rs`).

`cargo run --release --example beside_a_flood` on slow disks, on a busy VM, one run each: the quiet files' p50 and p99 were 223 and 358 ms on one connection, and 60 and
190 ms on two.

## Stuck readers

With 50 `tallyfs tail -f` stopped by SIGSTOP on a file taking 20 MB/s, on slow disks, the appends' p99 was 24.9 ms, and 23.5 ms without them. Nothing needed changing.
