# How a reader knows a duplicate

## The problem

A record that was outstanding at a failover is appended again (S9), so it can be in the file twice. On a cluster of real
processes, ten kills and pauses under 8 pipelined writers left 563 second copies among 1.1 million records. A reader must
drop them wherever it starts, in bounded memory, and must never drop a record's only copy.

## The options

**A set of every (writer, sequence) seen.** It grows with the file, so it was not built.

**One high-water mark a writer.** This was the plan. A primary takes a writer's records in order and a seal keeps a prefix,
so seeing record 7 proves that 5 is in the file. It doesn't prove that 5 will *stay*. Say that a split starts in a
provisional chunk, between 6 and 7, and the next lease holds 5, 6 and 7 again. The mark drops 5 and 6. If that chunk is then
sealed again, shorter (S13), the split before never sees them either, and two acknowledged records reach nobody.

**A range and a mark**, which is what was built (`client/src/read/dedup/filter.rs`). The range is what this reader passed
itself. The mark covers the records before it, and is raised only by a look-back over chunks that can't shrink, or by
delivering. Putting the single mark back fails two tests in `client/src/read/tests.rs`.

The table is bounded by forgetting the older half of its writers, and shrinking the range of the file that it speaks for.
A resent record from before that range then costs a look-back, as it would for a reader that had just started. Property
tests check, with limits from 0 to 15 writers, that forgetting changes nothing that is delivered.

At first it did: such a look-back distrusted provisional chunks even where the reader had delivered their records itself, and
so delivered them again. It is now made in two parts. What lies before the reader's start can raise the mark, and what lies
after it rebuilds the range.

A full table also made a reader look back for *every* resent record that was a first copy, since only a look-back that kept all writers counted.
Seed 5310 had two such readers still busy after 120 s. Each writer now has its own start of what is accounted for, so one look-back serves all
its records. With that switched on as the same storm ended, they finished in about 5 s.

A reader that keeps looking back used to double its table each time. Seed 507225 had one that was reopened every few records, so it began small again and again, and scanned the same
long range three or four times over for each opening. It was still busy after 120 s. A look-back now has all the room that the reader may ever have, and the table grows only to fit what it
finds. The same seed's readers are done in 42 s. Each opening still costs one scan, since a cursor doesn't carry the table.

## When the look-back can't read

The first version waited 30 s for an unreadable chunk, and then delivered. That turns a long partition between the reader
and three servers into duplicates, although nothing is lost. Now it passes over only what is gone for good: trimmed, damaged
on every replica, or with no holders left. For the rest it waits or fails, as for any chunk. The price is that a reader
which starts just after a failover can be held up by the chunk before its start.

A provisional chunk or an unsealed lease was at first waited for, for 3 s, and then passed over. The wait comes before it is known whether it holds a copy at all. Waiting
only once a copy is found would serve the first writer, and leave the other writers' copies in that chunk unjudged.

## A look-back no longer guesses

An independent check flagged 20 records that two reads from an offset gave although their first copies lay before it. We had put that down
to the 3 s above, wrongly: its history shows that the reads took under 2.8 and 2.1 s. Both overlapped the restart, on an old disk image, of a server
that had been cut off so as to be the only replica to answer a fence. That leaves one path: a look-back took a provisional chunk with no holder for lost, and passed over it at once,
though the other replicas still had the copies.

The simulator had excused any repeat by a reader that had been shown such a seal. With that excuse taken away, 7 of seeds 0 to 999 failed, and two
were **jobs over splits**, which are promised each record once and were told nothing.

| Option | Why not, or the price |
|---|---|
| Wait the 3 s for a chunk with no holder too | The same wrong answer, less often |
| Trust a provisional copy | Loses the record if the copy drops out |
| **Wait like any other read, and then fail** | A reader that starts among resent records is held up for as long as the failover before them is unsettled |

The last was already the rule for a copy that is out of reach. With all three servers of a lease dead it can hold for hours, so `cat --allow-repeats`
keeps the old way, and so does a reader of the last records, which carries on from nobody.

That isn't enough for splits. One can deliver a provisional copy, which then drops out, and the next rightly finds none. Making `splits` fail while
any chunk is provisional would stop every job on three servers with one down. Instead it waits 3 s, and then makes a single split from that chunk on,
whose reader remembers what it delivered. A split also knows where the first one begins, and fails if it can't read a part that another may have delivered.

The check's own script, under the same fault, found 57 and 18 repeats in two runs before the change, and none in six runs after it.

## What a cursor has to know

A cursor was at first only an offset. An independent check sealed a lease on one server, wiped that server, and restarted a tail every
3 s: 82 repeats in a 30 s run. In two earlier runs, 28 of 79 first copies had dropped out at the second seal, and 51 were still in the file.
Those are two faults, and a cursor now has a field for each (`client/src/read/cursor.rs` and `dedup/provisional.rs`).

- **Where its readers began.** A record read from an open lease can't drop out, but its chunk can turn provisional later, and the reader
  couldn't have known. A look-back now trusts everything from that origin on, since it was delivered.
- **A range of sequence numbers a writer**, only for what was delivered from chunks that could shrink. No look-back can find a copy
  that has gone. These ranges are kept apart from the reader's own table, and never raise its mark, so they drop only what was delivered.

Every writer's sequence in every cursor would do too, but costs kilobytes when nothing is wrong. Holding followers back until a seal
settles delays every tail at every failover, so it is used only where there is no cursor: the gateway's JSON tail, for up to 10 s.
Neither was measured.

## A wrong guess

`tail` first found the end of a file by walking on from the end that `stat` gives. That figure lags by a heartbeat. In a test
that killed all three servers of a lease, the walk began before that lease, and stopped at it, although appends were going
on beyond. It now asks for the layout from the last possible index, and the layout says which indices an unsealed lease
covers, so that a look-back can go round it.
