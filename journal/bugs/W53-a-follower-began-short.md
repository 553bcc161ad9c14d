# W53: A follower of the last records began short, in silence

## How it showed

[W52](W52-the-last-records-counted-a-late-resend.md) admitted it, and an independent review scripted it. A provisional chunk had records 0 to 4, and `tail -f -n 3` counted 2, 3 and 4. A second seal then cut 3 and 4.
The follower gave record 2 and waited, though the last three were now 0, 1 and 2. That breaks promise 32 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

The count and the read were two passes, with different rules, over a file that could change between them. A bounded read compared them at its end, and a follower never did.

## Fix

The backward count is now only an estimate. Before the reader returns anything, it *rehearses*: its own duplicate filter reads from the estimate to the end (`read/last_reader.rs`). With too few records it estimates again, and with too many it leaves out the first.
It then returns the very records that it counted, from memory, and a follower goes on with the same filter. To a cursor, that is no different from read-ahead. The command, the gateway and Python all use this reader.

A provisional record is never left out in that way, since the filter would drop its resend even after a cut. The start moves instead.

The reader keeps as much as it reads ahead, which is 8 MiB, and a gateway charges that to its readers' memory. If the records don't fit, it reads them again, and fails with "read again" unless it finds as many.
So that a failover can't stop it, a follower first waits until none of them is provisional. So does one that has a bound, or that is in offset order and has records above an open lease, since those read twice as well.

## Test

```sh
cargo test --workspace --test scripted last_records
cargo test --workspace --test scripted model::last
```

The scripted case failed before the fix. The second test is [a model](../hunt-readers.md#the-last-records), which also fails without it. Three older tests [were changed](../replaced-tests.md#the-reader-of-the-last-records-rehearses-w53).

## Cost

- The first record comes only once all have been read. Records that don't fit in memory are read three times, where it was twice. Speed was not measured.
- A follower that reads twice gives nothing while one of its last records is provisional, however long that lasts. If acknowledged records are lost or trimmed during its second read, it can stop with "read again", and its cursor goes on from there.
- If a resend among the last records has to wait for a slow seal, the records before it now wait too.
- A follower of a wide file gives no newer record until it has given its last records.
- `AmbiguousLast` can now come in place of the first record, if a seal has moved the start into an overlapping lease. `tail -f` with no `-n` falls back to the end then too.

No format or message changed.

## What is left

Nothing is known.

## Review

An independent review found [W92](W92-the-whole-file-lacked-its-first-record.md), and that one of the changed tests [no longer caught its bug](../replaced-tests.md#the-reader-of-the-last-records-rehearses-w53).

- It ran real processes, with 500 writers on one file, and killed one primary and paused the next. Meanwhile `tail -n` and `last=` read 10 records 246 times, and 12 MB of records 135 times. Each gave the exact number, the slowest in 1.7 s, and none said to read again.
  Thirteen followers, of which eight began during a failover and one was in offset order, each gave exactly an end of what `cat` gave. That file had one lease at a time.
- It ran both models on new seeds, and logged each `AmbiguousLast` that came in place of a first record. Every one followed a rehearsal that had found another number of records than was asked for, so none took the place of a right answer. A scripted test now shows such a refusal.
- It injected that refusal into `tail -f`, which fell back to the end without `-n` and failed with it, with or without `--cursor`. The suite has no test of that.
- The 18 mutants of the readers are still caught.
- It only read how a gateway charges the records that are kept. They count against the token's share beyond their first MiB, and a reader that is refused reads twice instead.
