# Writers on a wide file

What was chosen: each *writer* picks its own lease, and a client keeps one sender for each lease that its writers are on. The gateway gives each file 16
writers, and keeps a shipper to one of them. Retention by size counts only what is surely newer than the chunk that it drops.

## The client

The client had one route for each file. All its writers would have moved together, so a gateway or a worker with hundreds of writers could use only one
machine. It also kept the highest commit mark that it had heard for the file. On a wide file that can be a higher lease's, and as a resend's lower bound
it would hide the first copy from a look-back (W6).

Now the mark, the back-off, the window of 4 MiB, the connection and the supervising task all belong to one lease (3877ded). Two rules then hold by
construction. A mark can't come from another lease (W6), and a writer leaves only by the offers that were asked for with its own lease as `past` (W2).
New writers wait in a sender for "no lease", and leave it as they would any lease that has ended.

| Question | Chosen | Not chosen, by reasoning alone |
|---|---|---|
| When does a writer pick? | At its first record | When it is opened. One that never wrote would be bound by W2 to a lease that may lapse, and would then need a grant |
| From which leases? | The client's exclusive lease, without asking. Otherwise it asks the coordinator | Those that the client knows, which may be a few of the file's, or stale. The price is that a first record on a wide file waits out an election |
| Who waits at a hand-over? | Each writer, for its own records' answers | All of them for the slowest, as before |
| One lock for a file, or one for each lease? | For a file, as before, so a move is a step between two maps | Contention in one client on a very wide file isn't measured |

### What it costs a narrow file

`scripts/bench` with data in memory, at fd6af13 and with this change alone, three alternating runs each of 5 s. The machine was at a load of 90 to 118 on 32 cores, and these can't
tell the two apart:

| Records a second | Before | After |
|---|---|---|
| `lone` | 3,259, 3,151, 3,255 | 2,842, 2,731, 3,289 |
| `small` | 64,122, 75,744, 67,531 | 102,083, 55,975, 32,464 |

So the client process's instructions were counted too, under cachegrind, with `small` cut to 300 writers on 30 files. They include its start and its read-back. Three runs each lie on a line:

| | For each further record | Before, in all | After, at the same count | Difference |
|---|---|---|---|---|
| `lone` | 21,600 | 605 million for 15,700 records | 609 million | About 250 a record |
| `small` | 13,700 | 1,086 million for 42,000 | 1,096 million | About 240 a record |

That is 1 to 2% of the client's instructions, and none of the servers'. It hasn't been timed on a quiet machine.

### Wrong guesses

- **One sequence of picks for a file.** Picks step round a circle by the golden ratio, which spreads a few writers more evenly than chance. But clients that were on one lease had made much the same pick to get there, so
  they all made the same next one, and a split divided nothing. Each lease's picks now start at random (16814ba), and only first picks share a sequence (4a82a87).
- **No need to ping a primary whose lease has ended.** A failed ping is what closes the connection, and so ends the wait for answers that can't come. A writer also waited for the answer to an
  empty request, which stores nothing. The lab saw a stall of 2,253 ms when a server that clients couldn't reach was the primary of two leases in a row, and both were handed over. A scripted test shows both causes, and they are mended (655e044).
  That they were the lab's is inferred: two later runs of `wide-partitions.toml` at a quarter scale, on a busy machine, stalled for 856 and 1,313 ms in that window.
- **A second is long enough for a former primary's answers.** A writer resent after that long, and `speed/flood` once stored 0.01% of its records twice with no failover. A scripted story holds one
  acknowledgement up for 2 s, and had its record stored twice in every seed. There was a second way: a writer didn't wait at all if its next lease had been granted on request, and not in the hand-over's own entry.
  Now a writer waits unless the offer says that its lease was fenced, and only a failed connection or a failed ping ends that wait. The lab's run left no trace, so which of the two it met is unknown.

Without the timer, a writer at first waited even for records that it had given up on. A primary that is cut off from the cluster answers pings and no appends, and a new leader doesn't know that it was fenced.
A writer that gave up sooner than the 8 s of `silence_timeout` then never left that lease. It now waits only for records that are still outstanding.

A hand-over can still store a record twice if the old primary's answer is lost. Readers drop the second copy.

## The gateway

It had one writer for each token and file. That keeps a shipper's order, but a file that is fed through one gateway could never be widened.

| A writer for each | A shipper's order | Spreads |
|---|---|---|
| Token | Holds | Not at all, where shippers share a token |
| Request | Lost | Yes, and fills the primary's table of writers |
| Connection | Lost whenever it reconnects or has a pool, as `curl` in a loop does each time | Yes |
| **Producer's name or else address, hashed to one of 16** | Holds, through one gateway | Over up to 16 leases |

That lost the order across gateways, and across a gateway's restart. The 16 are now [buckets](bugs/W17-two-gateways.md), which the coordinators keep in one lease each.

Two runs of `tallyfs append` are two writers. Sending each to the highest lease would usually keep their order for `cat`. It was rejected: that lease can end while a lower one stays open, followers
read leases side by side anyway, and all such runs would share one machine. An order that usually holds is worse than none.

## Retention

Chunks are dropped from the lowest offset up, and a limit by size let one go if the rest of the file was large enough. On a wide file the lowest lease writes new records too. Once the leases above it held the limit between
them, its chunks would have been dropped as soon as they were finished, while older ones were kept. A limit by age likewise judged a skipped lease by the next chunk, which could be older than its records.

Both now leave out the leases that overlap the one at the front, for which the catalog keeps each concurrent lease's size. Comparing each chunk's time would keep less, but needs a scan of those leases for every chunk that is dropped.
Both faults were found by reading, and each has a test that failed before.
