# Limiting look-backs

**Chosen:** a reader treats `look_back_to` as a hint. It scans from the start of that chunk, over at most 128 GiB of stored data, and once its table of writers is full it reads no more
in look-backs than going forward, plus 256 MiB. Past either limit it delivers the record, and warns. The primary checks nothing, so frames that are already stored are covered too.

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
