# Limiting look-backs

**Chosen:** a reader treats `look_back_to` as a hint. It scans from the start of that chunk, over at most 128 GiB of stored data, and once its table of writers is full it reads no more
in look-backs than going forward, plus 256 MiB. Past either limit it delivers the record, and warns.
Readers that resume from each other's cursors share the 128 GiB. A record is marked as resent only if it may have a copy in an earlier lease.

**The problem.** An independent check appended 500 frames that pointed into the middle of a frame. Each looked like damage, and cost every later reader 3 s: `tail -n 1` gave up after 20 s. It now
takes 0.1 s. Writing the tests showed three more ways, each of which failed first:

- **A frame inside a payload.** A frame's checksum covers its place, but a writer can predict its place. A look-back that began there took the forged frame for the victim's, and dropped the victim's record.
  So "try the exact offset, and fall back if it doesn't verify", our first idea, is unsafe. The price is that an honest look-back reads up to a chunk more.
- **Far back.** A pointer to offset 0 made a reader scan the whole file, or wait on any old failover that hadn't settled.
- **More writers than fit.** A full table can't keep what a look-back finds, so each resent record asked for the same one again: 1,496,999 frames scanned, in a file of 2,000.

**Why the limit is on stored bytes, and only at the reader.** We wanted the primary to refuse a resend from too far back, so that readers stayed exact. But it knows only offsets, and a skipped lease
(S12) leaves a gap of 32 GiB. A limit above that is little protection, and one below it would fail honest appends at the worst time. So exactness has a stated limit instead, which a writer with the
default timeout reaches only on a file that grows by 2.2 GB/s, more than the whole cluster is meant to take. We first chose 16 GiB, but that is 280 MB/s, and our users' hottest file takes 320:
a slow reader is better than a wrong one. A hostile writer can still cost a reader those 128 GiB: it can't be told from an honest one that was cut off.

## A limit for each reader was no limit

One frame of 37 bytes with a bound of 0 made each run of `cat --cursor` read a whole file of 2 GB, since each run was a new reader with a new limit. Three things changed.

- **The primary refutes what it can.** It stores no record twice, so a resend whose bound is within its own lease is stored as a first copy.
- **A cursor carries a debt**: what its readers have scanned in look-backs, less 256 MiB for each reader and all that they have read forward. It comes off the next reader's limit. An ordinary cursor has none.
- **A reader that allows repeats**, as `tail` does, looks back over 256 MiB at most.

**What is left.** A bound in an earlier lease can't be refuted, so a writer can still make a consumer reread a file until that has cost 128 GiB, and can do the same to each split of a job. A consumer with that debt may repeat an honest record that is resent from
more than 256 MiB back. Honest writers can run up the debt too, since each resumed reader scans afresh: 28 resumptions that each meet a resend from 5 GiB back, with little read in between, use it all. These options were reasoned about, and not built:

| Option | Trouble |
|---|---|
| Allow one long look-back, and no other until it is paid off | Writers that come back from a partition one by one would be repeated to a consumer that polls, with no attacker |
| Put the table of writers in the cursor | A writer costs an attacker 37 bytes, so any table that fits in a cursor can be overflowed |
| The primary refuses a send whose mark is too old, so that a copy is always near its bound | A record that is in doubt in two leases needs two bounds, and a quiet writer on a busy lease would be refused often |
| **Each chunk's pad frame lists its writers and their last sequences** | This is the cure: a look-back would read one summary for each chunk, and stay exact. It changes the chunk format, so it should come with any other index in the pad frame |

## Hand-overs looked like an attack

After eight look-backs that found no frame, a reader used to scan all the way to its limit, so that a writer couldn't lead it through a trimmed part one request at a time. We had guessed that honest look-backs are never empty. But a record that is refused
at a hand-over had its old lease's last mark as its bound, with nothing after it, and a file of width 16 has sixteen such leases. Eight readers of ten that started in the middle of such a file also read about all that came before.

A record whose every send was refused has no copy, so it is now sent as a first send, and a hand-over costs readers nothing. And the defence now goes back only to the start of the gap that it is in, which reads no bytes.

[The model of wide files](../docs/internals/testing.md#the-model) has sends that are refused or lost, and the primary's removal of a mark. The promises hold in 1.6 million states of one writer and three leases.
A record is delivered twice if a refusal clears the bound of a record that an earlier lease stored, or if the primary also unmarks a bound just below its lease.

## The table of writers

It was an unseeded `FxHashMap`. 100,000 crafted ids took 41.8 s to append and 18.35 s to `cat`, against 4.5 s and 0.23 s for random ones. These are the filter alone, side by side on a machine with a load
average of 80:

| | ns a record: 1 writer | 500, interleaved | 3,000, interleaved | 5 million writers, then 1,000 hostile frames |
|---|---|---|---|---|
| `FxHashMap`, as before | 20 | 22 | 24 | 3.8 s, 569 MiB |
| `BTreeMap` (ee6e139) | 19 | 65 | 84 | 15.8 s, 291 MiB |
| **`HashMap` with SipHash** | 35 | 35 | 37 | 6.6 s, 569 MiB |

The last column has three look-backs in each case. The filter never depends on the order of its entries, so a random seed leaves the simulator deterministic. The primary's table is a `BTreeMap`: it is
smaller, and a look-up is little beside an append.
