# Reading packs, and reading by number

**Choice.** A reader handles frames until the last moment, and a frame carries which of its records are wanted. Reading by number is a second merge stage under the same
duplicate filter. [The client's guide](../docs/guide/client.md#reading) has the behaviour, and T9 in [the protocol](../docs/protocol.md#numbers) has the rule.

## The problem

Every stage of the reader assumed that a record starts a frame, and the stages set each other's fields. Packs break the first assumption: a cursor, a bound, a hidden range and
"the last ten records" can all fall within a pack. Numbers need another order of leases, and a place that says nothing about offsets.

## Where to unpack

| Option | Why it lost or won |
|---|---|
| Unpack in the decoder, so that no later stage knows of packs | Not built. It is the least code, but one read of 1 MiB can hold over a thousand packs of 16 MiB each. Look-backs would also decompress everything that they pass |
| Unpack a batch after the filter | Not built. It has the same unbounded memory |
| **Unpack one frame, when its first record is asked for** | A reader holds one pack. Duplicates, look-backs and the counting for `tail -n` decompress nothing |

The plan was to judge duplicates by frame, since a resend is the same pack. That is wrong for a reader that has had half a pack. If the pack was provisional and a second seal cuts it, the resend is half
duplicate and half new. So resent packs, which are rare, go through the filter a record at a time, and the filter's rules didn't change. Other packs go through whole.

The filter used to forget a writer's runs of sequence numbers that were more than 16,384 below its highest, since no writer had more records outstanding. That limit now counts packs, so the filter keeps the highest 16,384 runs instead.
Otherwise a writer with over 16 gaps among its outstanding packs could have had a resend delivered twice.

A cursor within a pack could have been an ordinary offset that isn't a frame boundary, with no new field. But resuming from such an offset reads its chunk from the start, which is up to 64 MiB for each page of a gateway's reply.
So the text gains a field `-p`, with the record's index in its pack. It is left out when the index is 0, so the previous release's cursors are unchanged.

## What it costs

This is the CPU time of `cat` for 300,000 log lines of 100 bytes, as the median and range of seven alternating runs. The machine was saturated, and the new binary was an incremental release build, which is somewhat slower.

| Reader and file | Lines, ms | JSON, ms |
|---|---|---|
| 444491b, a frame for each record | 99 (90 to 114) | 181 (122 to 221) |
| New, the same file | 136 (129 to 148) | 220 (160 to 258) |
| New, packed | 86 (80 to 102) | 175 (151 to 231) |
| New, packed, by number | 97 (80 to 123) | 220 (152 to 245) |

So packed files read a little more cheaply than before, but small unpacked records cost about 120 ns more each. A profile put the largest part in `memmove`, since a frame and a record are now about 150 bytes and are moved several times.
After that, the decoder began to reserve its list of frames, and `cat` to take ready records without a future. Neither change has been measured.

## A pack that can't be decoded

| Option | Why it lost or won |
|---|---|
| Stop, as for a loss | Any writer could block every reader of its file |
| Return the raw bytes as one record | It is a record that nobody appended |
| Skip it and log | A Rust program with no subscriber would never know |
| **Return an error once, with the cursor past the pack** | Nobody misses it, and our own interfaces turn it into a warning and go on |

`cat` exits 0 after the warning, because a job that keeps its cursor only on success would otherwise never get past the pack.

## Reading by number

The plan was a fourth `Order` in the file scanner. But that scanner's state is a position in each unfinished lease, and a bare number doesn't give those. So the numbered reader has its own merge stage, and shares the streams below it and the filter above it.

**The filter must know what the reader has passed,** or it can't tell when to look back. Asking the catalog for every lease's place at a number would have needed a new query, and a look-up at a holder for each lease.
Instead the reader takes every offset for passed, and removes each lease's remainder as it enters that lease. One `FindNumber` tells it when everything higher is ahead of it. A look-back leaves out overlapping leases anyway (W6), so the overestimate costs nothing.

**A reopened seal's leap doesn't stop readers.** The plan was that it would, like any other. But an ordinary power cut can reopen a seal, and every numbered read across that place would then have failed for good, while consumers would have had every record that was in flight twice.
The restored copy has the lowest offset and the highest number, so look-backs by offset get it wrong in both directions. They therefore don't see reopened ranges. A second numbered scan, for just the restored writers, says which copy has the lowest number.

**The highest trimmed number doesn't identify a trim.** A reader from the beginning of a trimmed wide file passes the gaps that are already there. At first it did so for as long as that number hadn't risen. An independent check then trimmed a second lease, whose numbers were all lower,
and splits of 50 records gave 15 with no error. So the reader also remembers the file's start, which every trim moves. Its cursor and its splits carry both.

**Withdrawn numbers are an error too.** A bounded read may cover them and end before the leap that explains them.

## `Last(n)` keeps its own code

By number, the last `n` records take 40 lines, against 490, and a wide file's are never ambiguous. `tail -n --order number` does that. The default can't, for three reasons.
A cluster at level 0 has no numbers. After a failover numbers wait for the seal to be final, which in a cluster of three servers is until the dead one returns, and `tail` is what people run then.
And `tail -f` on a wide file would lag by a second. Only the first of those passes with time.

## Tails that are resumed from offsets

A follower with `hold_back_for`, such as the gateway's JSON tail without cursors, used to stop with `Missed` when a seal was reopened behind it, so that its offsets would only rise. But such a follower never promised rising offsets on a wide file, and after an ordinary power cut
nothing that was acknowledged had been missed. It now delivers those records late, like any other follower. Only `offset_order` still stops.
