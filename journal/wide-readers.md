# Reading a wide file

**What was chosen.** A reader is a *head* that goes through the file in offset order, and one scan for each unfinished concurrent lease below it.
The head reads exclusive leases itself. At a concurrent lease it steps over the range, and leaves behind the same scanner that it uses, bounded by that range.
All of them feed one duplicate filter. The code is [`file_scan.rs`](../crates/client/src/read/file_scan.rs), and the rules are W3 to W8 of [the protocol](../docs/protocol.md).

## The problem

The reader assumed that it met offsets in order, and that an open lease was the end of the file. The cursor was one offset, and so were the filter's record of what it
had covered and the limit on a look-back. [The model](wide-files-model.md) has a trace for each of those that loses or repeats a record once a file has several leases.

## What follows from the structure

- **W3 is one comparison.** The head enters a lease only if every unfinished lease below is in its `overlaps`. A lease that precedes one precedes all later ones, so stopping the head there delays nothing that could have been read.
- **The three kinds of reader differ only in how many scans run.** A follower runs them all. A bounded read runs one at a time, each to its mark, and a follower in offset order one at a time, each to its seal.
- **A position is a set of offsets:** all below the head, less what is left of each range. Ranges are fixed (W1), so it needs no catalog to interpret. It is the cursor, the bound of a read, and what `End` finds.
- **W5 needs no list.** The version in the read's first layout says which leases were granted before it. Marks are taken as the read gets to each lease.
- **The filter needs only each writer's frames in order**, which W2 and W3 give. Its one covered offset became a set of uncovered ranges, from which a look-back removes what it has read.
- **A file that was never wide has a head and nothing else.**

## Options

Only the chosen ones were built. The others were rejected by reasoning, and have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads a *sealed* concurrent lease | A scan of its own | The head. A follower that had fallen behind would read from three disks a file that is written to dozens, and never catch up |
| How a scan learns that its lease has ended | One `Watch` and one `ListLeases` for each version. A scan wakes only if its own lease is no longer open | Waking every scan at each version, as on a narrow file. With 40 leases that is 40 `Locate`s for each hand-over, where we make 2, and each quiet lease then backs off for up to 250 ms |
| What a look-back reads | The lease of the first send, and those that it precedes and that precede the resend's own | All that the reader has passed. That is safe too, and keeps one covered offset, but reads a lease's life of the whole file for each failover, and waits on unrelated leases |
| The cursor's origin | One offset: the highest at which its first reader started | A position in each lease, which would double the cursor for good. A higher origin is safe: a look-back then waits for a seal to be finalized before it trusts a copy |
| `Last(n)` | The highest offsets | The newest. Frames carry no time, and two leases have no order |
| Offset order without `follow` | Refused | Ending at the first open lease's mark, which would leave out acknowledged records. A bounded read's offsets rise anyway |

`ListLeases` used to wait until every open lease had been announced to its servers, and `Locate` for the first open one above the asker. One grant to a dead server would have held up the followers of every lease.
Now only a reader inside that lease's range waits.

## A cursor from before a restore

Accepting a loss skips one chunk for each lost log entry, and 2^20 more (S19). A concurrent range uses up indices that it never fills, so a lost history may have gone further, and a saved cursor would wait above the new records.
No leap is always enough, since there are only 2^32 indices. So a reader keeps the file's version, in its cursor too. If that version leaps, it looks at what lies below its head,
and fails if a newer lease is there or could be granted there. So does a trim to a cursor, which would otherwise drop the new records unread.
At first only a reader that had met a concurrent lease kept the version, to leave other cursors' text as it was. One that began after the file had narrowed again then missed records in silence.

## What a look-back reads

At first it read every lease that precedes the resend's own, from the bound on. I took resends to be rare, but any hand-over has them: a record that the old primary refused is marked as resent too.
Leases that are granted together are handed over at about the same time, so between a bound and its resend lie whole leases, up to a minute of all that the file takes. A follower that had just started
would read the part from before its start, one lease at a time and delivering nothing, and so would a split with the start of a lease in it. Past 128 GiB they would give up, and repeat records.

The bound is a mark of the first send's lease, so it names that lease, and the writer has used none that overlaps it (W2). Those are now left out too, and the usual look-back reads a chunk or two.
A bound at the very start of a range names no lease, since it may be the last mark of the one below.

## A trim behind a reader that has caught up

A cursor has a position at the end of each open lease, an empty one included. At first any position below the last trimmed record was an error, and that failed readers that had missed nothing. When an unused lease lapses,
retention at once takes the old chunks above it, which it had held back. And when a quiet file's retention has taken everything, every position but the highest is below the last record.

So a file remembers the last 128 gaps between concurrent leases' records that trims have passed, and a position in one of them is finished. That is at most 2 KB for a file that has been both wide and trimmed.
Having retention wait at an empty lease was rejected unbuilt: it mends only the first case.

## Measured

The machine was shared, with a load average of 80 to 120 on 32 cores, so the lags are upper bounds. Each row has three runs: 48 servers with disks of 40 MiB/s and 2 ms, 500 writers on one file, and two followers.

| Load | Leases | Followers' lag at p99, ms |
|---|---|---|
| 126 MB/s, steady | 16 to 18 | 5.6, 21, 37 |
| The same, from the kill of a primary on | 16 to 20 | 5.4, 16, 32 |
| 250 MB/s from a cold start, the first 6 s | 1 to 64 | 42, 45, 54 |
| The next 6 s, with appends still overloaded (p99 0.6 to 1.2 s) | 64 | 28, 41, 77 |

`cat` of 3.8 million records of 60 bytes, on a narrow file, takes 0.705 s of user time, against 0.706 s with the reader as it was (medians of 15 alternating runs). The first version took 0.805 s against 0.709 s.
I had guessed that the cost would be for each batch. It was for each record: one more call that copied the header, and a binary search of a set of one range.

## Tests

[`wide.rs`](../crates/client/tests/client/scripted/wide.rs) plays the model's traces to the real reader. [`wide_random.rs`](../crates/client/tests/client/scripted/wide_random.rs) skips, seals and reseals leases at random under five readers at once, and passed 2,000 seeds; it runs 40.
Of 21 bugs put into the reader by hand, these caught 15, and 4 more once tests were added for them. One of the other two only leaves a finished lease in a cursor.
The last drops the check for a trim in `await_leases_from`, and now has a test too.

## What is weak

- A look-back holds up every lease of its reader while it runs. A reader makes none over what it has read itself, unless it has had to forget writers.
- That a look-back leaves out the leases that overlap the first send's follows from W2, and the random tests and the simulator check it. The exhaustive model doesn't have it.
- A bounded read gets three disks' speed, however wide the file. Splits are the way to go faster.
