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

**A range and a mark**, which is what was built (`client/src/read/duplicates.rs`). The range is what this reader passed
itself. The mark covers the records before it, and is raised only by a look-back over chunks that can't shrink, or by
delivering. Putting the single mark back fails two tests in `client/src/read/tests.rs`.

The table is bounded by forgetting the older half of its writers, and shrinking the range of the file that it speaks for.
A resent record from before that range then costs a look-back, as it would for a reader that had just started. Property
tests check, with limits from 0 to 15 writers, that forgetting changes nothing that is delivered.

At first it did: such a look-back distrusted provisional chunks even where the reader had delivered their records itself, and
so delivered them again. It is now made in two parts. What lies before the reader's start can raise the mark, and what lies
after it rebuilds the range.

## When the look-back can't read

The first version waited 30 s for an unreadable chunk, and then delivered. That turns a long partition between the reader
and three servers into duplicates, although nothing is lost. Now it passes over only what is gone for good: trimmed, damaged
on every replica, or with no holders left. For the rest it waits or fails, as for any chunk. The price is that a reader
which starts just after a failover can be held up by the chunk before its start.

A provisional chunk or an unsealed lease is waited for, for 3 s, before it is known whether it holds a copy at all. Waiting
only once a copy is found would serve the first writer, and leave the other writers' copies in that chunk unjudged.

## What a cursor has to know

A cursor was at first only an offset. An independent check sealed a lease on one server, wiped that server, and restarted a tail every
3 s: 82 repeats in a 30 s run. In two earlier runs, 28 of 79 first copies had dropped out at the second seal, and 51 were still in the file.
Those are two faults, and a cursor now has a field for each (`client/src/read/{cursor,doubts}.rs`).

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
