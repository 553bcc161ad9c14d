# A hunt in the client's readers and appenders

## What was run

**Readers against a model** (`crates/client/tests/client/scripted/model`). One to twelve honest writers lose sends, pause and give up on records. Their file is widened, narrowed, handed over, trimmed, sealed twice, given voids, and cut below its commit marks.
Some fifty chains of readers start from the beginning, an offset, the end or the last records. They follow or read in rounds, are cancelled, go through a cursor's text as often as at every record, and remember as few as one writer. Splits and incremental scans run beside them.
The model forbids a silent repeat, a silent gap, disorder, and a stop that no hole explains. At rest, it compares the last records with a whole read, and `read_at` with each frame.

Over 2,000 seeds were run as the model grew. The suite keeps 16. With rules of the filter taken out, it noticed six of eight. It missed the two for voids under a split and for cuts before a reader's start, which scripted tests cover.

**Appenders' outcomes** (`crates/client/tests/client/cluster/outcomes.rs`), in 40 seeds of pauses and one-way cuts, found nothing. **Forks of the coordinators' history** were drawn at random: 736 before the fix below, and 1,124 after it.

### The last records

`model/last.rs` opens readers of the last 1 to 40 records on the same files, of which two in three also have a writer that numbers its resends backwards. They follow or don't, hold records back, and have room for their records or haven't. Seals cut provisional chunks while they read.
Each must give exactly that many records with none left out, or all that the file has, or stop for a cause. After the fixes for [W53](bugs/W53-a-follower-began-short.md) and [W54](bugs/W54-backward-numbers-in-the-last-records.md),
600 seeds passed, with about 3,000 reads that reached their end and 950 that stopped. Files with a lost chunk aren't judged. The suite keeps 12 seeds.

## What was found

- [L60](bugs/L60-a-vote-from-the-other-history.md): a newer coordinator directory passed for a follower of a stale history.
- [W49](bugs/W49-the-last-records-fell-short.md), [W50](bugs/W50-a-cut-hid-a-forgotten-record.md) and [H64](bugs/H64-a-follower-stopped-at-a-slow-seal.md): readers of the last records, around a slow seal.
- [W51](bugs/W51-a-cut-behind-a-forgotten-writer.md): a reader that had forgotten a writer missed the cut of an open lease. It and W50 each took about a thousand seeds to find, so more seeds may find more.
- [The simulator](replaced-tests.md#why-the-simulators-last-reads-may-stop) excused too many stops at voids, and one too few after trims.

The model allows two things that the reader does. It may stop with `OutOfOrder` behind a later record that it only passed over, if a hole is in the way too. And a reader from the end skips a record that was committed before its start, even if that copy is then lost.

## What was changed

`read/dedup/holes.rs` now owns all that a reader knows of holes, and `read/dedup/lateness.rs` alone decides whether a record is late. A scan keeps one set of what is gone, and no longer knows about splits.

## What was not run

The model has no damaged chunks and no accepted loss of history. Its trims to a cursor keep nothing for resends, so it doesn't test the horizon that the coordinator works out. The commands `cat`, `tail` and `trim` were not run, and of those only `tail` was read.

## Review

An independent review added lost chunks, consumers that trim to their cursors, a count of the last records in order, and voids in the closed leases that a job of splits has read. With those, over 2,400 new seeds of all the readers passed, and over 200 of splits alone.
It found [W52](bugs/W52-the-last-records-counted-a-late-resend.md) by reading. The model had missed that, since it let any read of the last records ask to be made again, which it still does while the file changes.
