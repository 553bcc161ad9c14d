# A quiet file beside a flood

## The problem

Offered twice what it can take, a cluster should keep its throughput, and still serve a quiet file within 250 ms. A primary took up to 64 MiB from
writers, and let a file with nothing queued skip the line for that. But what it had taken was then in line at the disks: more than a second's worth
on a 120 MB/s disk, and a quiet file's sync waits for all of it.

## The first answer: take less at the door

A primary took only what it had committed in the last 50 ms, plus 2 MiB, and quiet files skipped the line (`chunkserver/src/primary/intake.rs`, as of
2238b8b). A fixed limit wouldn't do, since one that suits a cheap disk is a few milliseconds of a fast one.

`testing/lab/scenarios/speed/flood-slow-disks.toml` cut to 8 s, on a quiet 32-core VM, before the store had a journal. The disks can take 250 MB/s. Medians of three, but one
run for the first row:

| The window | Throughput | The quiet file's p99 | orchard's closed loop on such disks |
|---|---|---|---|
| None | 243 MB/s | Over 1% never answered | 227 MB/s |
| 100 ms | 218 MB/s | 336 ms | 204 MB/s |
| 50 ms | 208 MB/s | 256 ms | 195 MB/s |

No setting met both aims. We shipped it without measuring it on a fast disk, **and that was a mistake**. There it cost orchard over a quarter: 343 to 393 MB/s
with it, and 500 and 553 without. A window at the door lets a flood in a trickle at a time, and each drop becomes a sync of its own. The disk got
80,000 requests for what took 51,000 without it.

## The second: give the disk less

The queue has to be somewhere. In the disk's hands it can't be reordered or added to, and in the writers' sockets it can't be merged. In the store's memory
it can be both. So the window moved (`store/src/append/`):

- The disk is given 4 MiB plus what it syncs in 40 ms. The rest waits by replica, and grows into large groups, which is what a saturated disk needs.
- The oldest group goes first, but the replicas with the lowest rates may go out of turn with one byte in nine. We didn't build fair queueing between files: on
  paper it gives the 478 writers of the hottest what it gives a file with one, and fills the disk with small syncs.
- Small groups go by the journal, which the window doesn't hold back.
- At the door there are only fixed limits, for memory. Each lease has 512 KiB of its own, so neither a flood nor a stuck lease can shut it out.

Single runs of the whole scenario, on a busy 32-core Xeon VM. [performance.md](performance-until-0.1.0.md) has the figures from a quiet one.

| Slow disks | Throughput | The quiet file's p99 | Stored twice |
|---|---|---|---|
| The window remembers 40 ms | 224 MB/s | 650 ms | 1.1% |
| The same with a smaller window, and half the queue | 223 MB/s | 736 and 875 ms | 0.02 and 0.65% |
| **It remembers 320 ms** | 217 and 214 MB/s | 220 and 243 ms | None |
| The same, at 2 MiB plus 30 ms | 202 MB/s | 136 ms | 1.2% |

**Shrinking the window did nothing at first.** A trace of every group showed 13 to 23 MB at the disk, where 6 were meant. Syncs that share a flush end together,
so a window that remembers only 40 ms sees one whole flush as its rate, and is as large as the last one was.

**Leases began to end for no fault.** A flood gathers at whichever disk is slightly the slowest, and with quiet files passing, two replicas may sync at once
what the third has in line. That looked like a sick disk. A lag now counts only beyond twice what the server's leases are waiting for two replicas at once. That wasn't
enough on a fast disk, where the next run ended ten leases, so a primary that is pushing writers back also excuses 2.8 s. The price is that in a flood a hung disk is suspected
after up to 7 s and not 0.7, and one that takes a few seconds for each sync may not be suspected at all.

**That still wasn't all.** One run of `flood-slow-disks.toml` stored 0.28% twice. Late in the flood only the hottest files were left, no primary's queue was full, and the one disk
that several of them shared was called slow. `speed/swamped-disk.toml` brings that about on purpose. We could have excused any lease that is pushing back, but a hot file on a sick disk does that too,
and would have waited four times as long. Moving the lease is right; fencing it is what made the duplicates. So if the suspect's throughput times its latency comes to 20 MiB,
the lease is handed over. With three and four files, the old rule stored 8.4% and 1.1% twice, and the new one nothing, in one run each.
The price is that a sick disk under a heavy load can be left by a hand-over too, which waits for its last syncs, or for 5 s. And the server's first second on the bench may be over
before the next lease is placed. An independent reading pointed that out, and two faults that are mended: a further failure report could fence a lease that was draining, and the file's back-off didn't grow.
Our first mend ignored slowness in every hand-over, which a second reading showed would let a sick disk hold up a routine one for 5 s.

The flood's own writers wait as long as their backlog takes, which in an open loop at twice the ceiling is as long as the flood lasted.

## When they share a client

A server pushes back by not reading a connection, so a quiet file also waits behind its own client's flood. A connection for each file would cost thousands of
sockets, and the batching of small records. Instead a file moves to a second connection when its answers take over 100 ms *and* it is busy. The commit mark in every
answer already says how fast the whole file grows, so the protocol didn't change (`client/src/append/flood.rs`).

`cargo run --release --example beside_a_flood` (commit `444491b` has that program) on slow disks, on a busy VM, with the first answer, one run each: the quiet files' p50 and p99 were 223 and 358 ms on one
connection, and 60 and 190 ms on two.

## Stuck readers

With 50 `tallyfs tail -f` stopped by SIGSTOP on a file taking 20 MB/s, on slow disks, the appends' p99 was 24.9 ms, and 23.5 ms without them. Nothing needed changing.
