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

`scenarios/speed/flood-slow-disks.toml`, on a busy VM, one run each. The disks can take 250 MB/s:

| | Throughput | The quiet file's p50 | Its p99 | Largest chunkserver |
|---|---|---|---|---|
| A window of 5 s, which is none | 245 MB/s | 9 s | 12 s | 271 MiB |
| 50 ms, decided on arrival | 201 MB/s | 116 ms | 189 ms | 191 MiB |
| The same, on a starved machine | 85 MB/s | 6 s | never answered | 197 MiB |
| 50 ms, as it is now | 209 MB/s | 146 ms | 260 ms | 149 MiB |

So the window isn't free. A shorter queue lets a disk go idle, and shares each sync between fewer bytes.

## When they share a client

A server pushes back by not reading a connection, so a quiet file also waits behind its own client's flood. A connection for each file would cost thousands of
sockets, and the batching of small records. Instead a file moves to a second connection when its answers take over 100 ms *and* it is busy. The commit mark in every
answer already says how fast the whole file grows, so the protocol didn't change (`client/src/append/flood.rs`).

`cargo run --release --example beside_a_flood` on slow disks, on a busy VM, one run each: the quiet files' p50 and p99 were 223 and 358 ms on one connection, and 60 and
190 ms on two.

## Stuck readers

With 50 `tallyfs tail -f` stopped by SIGSTOP on a file taking 20 MB/s, on slow disks, the appends' p99 was 24.9 ms, and 23.5 ms without them. Nothing needed changing.
