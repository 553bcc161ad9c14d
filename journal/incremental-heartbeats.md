# Heartbeats say only what has changed

What was chosen: a heartbeat names the log position of the last reply that its server applied, and the reply gives the difference from there. A server reports on its
leases once an interval, and only on those in use. No rule of the protocol changed.

The problem was that making files slowed from 534 to 128 a second as 8,600 leases opened. Each new lease has three servers send a heartbeat at once, and
[each reply listed all their leases](how-servers-learn-of-leases.md). The leader also walked that list twice more, for leases to end and to see whether the reply could wait.

## Numbers

`examples/open_leases.rs` (since deleted) runs one coordinator on one thread, with six real chunkservers and all data in memory. So at 20,000
leases each server has 10,000. Times are the leader's CPU. These are the medians and ranges of three alternating runs, at a load average of 60 to 130 on 32 cores, which makes the rates rough.

| | Leases | Before (the parent of `eebbf3b`) | State machines alone (`eebbf3b`, one run) | Incremental (`847b48d`) |
|---|---|---|---|---|
| A heartbeat | 100 | 91 µs (77 to 95) | 93 µs | 53 µs (47 to 64) |
| | 20,000 | 25 ms (19 to 28) | 15 ms | **61 µs** (57 to 62) |
| A file and its first lease | 100 | 815 µs (733 to 966) | 538 µs | 271 µs (260 to 394) |
| | 20,000 | 72 ms (65 to 79) | 54 ms | **318 µs** (304 to 426) |
| Files a second, four at a time | 100 | 903 (503 to 924) | 775 | 1,676 (1,215 to 2,250) |
| | 20,000 | 11 (9 to 12) | 12 | **1,761** (1,298 to 2,550) |
| An idle second | 100 | 7 ms | 7 ms | 5 ms |
| | 20,000 | 202 ms (194 to 204) | 133 ms | 26 ms (25 to 31) |

Removing the two walks was not enough, as the middle column shows: the list itself had to go. When 3,000 writers ask at once for a file of width 16, each costs 21 µs (19 to 24).

## How the difference is found

| Option | Outcome |
|---|---|
| The leader logs each server's changes as it hears of them | It hears after they are applied, and out of order. A reply could cite a position and lack a change from before it. Not built |
| Each grant has the index of its last change, and sealed leases leave tombstones | Tombstones need a rule for when to drop them, in the replicated state. Not built |
| **The catalog keeps each server's leases in a persistent map, and the leader keeps the one that it last sent** | Chosen. Comparing the two skips the pages that they share. It is exact, since both are states of the catalog |

Any doubt gets the whole list: a lost reply, a new leader, or a lease that the server couldn't activate. So after each reply the server holds just what a whole list would have
given it, and S1 and S10 rest on the same facts as before. S3 does too: a lease that is ending is a change, so the reply that would first renew it stops its primary instead. A whole list
also has the server report on all its leases again, which covers reports that the old leader never committed.

## What still grows

- **A lease that takes appends** is reported once a second, and costs the leader 10 to 20 µs for that, its share of a log entry, and the balancer's review.
- **An idle leader** spends 2.6% of a core at 20,000 leases. The profile shows repair's timers, and not heartbeats: the check for leases in too few racks, and the scrubber's sum of open chunks.
  Both walk a clone of the catalog, and hold no lock.
- **After an election** each server gets one whole list.
