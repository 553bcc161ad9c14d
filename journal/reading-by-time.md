# Reading by time

**Chosen:** primaries stamp frames by the leader's clock, and a time resolves to a cursor that no later append or seal can move (T10). The leader narrows the search by its rows' times, the reader bisects by the stamps of pads, and one holder searches one chunk.

## The problem

Nobody could ask for yesterday's records without reading the whole file. A nightly job also needs more than a rough seek: its windows must give each record once, though each is read on another day, and by a process that has saved nothing.

## The options

The model in `testing/model/src/times.rs` has leases side by side, clocks that are a second off, rounded stamps, and second seals. The chosen rule holds in all 306,602 states of two leases and three frames, and all 784,608 of three leases and two frames.
The model has no rows, trims or reopened seals, and it was written just after the code. Each of these shortcuts fails in it:

| Option | What is wrong with it |
|---|---|
| Filter records by their stamps | A resent frame's stamp is rounded down, so it can fall into an earlier window than its writer's previous record |
| Cut each lease at its own first later stamp | The same, when the writer has moved to another lease |
| Cut an open lease at any commit mark | An earlier stamp may still be uncommitted. Commit marks now say how early a stamp beyond them can be, which also covers a primary that hasn't heard of a step forward |
| Cut an ended lease at its last mark, or trust a provisional frame | The seal then moves the cut |
| Wait one second, and not two | The rounding and a primary's error add up |

These were rejected by reasoning:

- **Counting a primary's time from when the heartbeat's reply came.** A pause at that moment would make stamps early, which is the unsafe side. Counting from when it asked makes them late, and keeping an earlier estimate that still fits stops a slow heartbeat from moving them.
- **Bisecting the rows.** Their times don't rise with their indices, so the answer would depend on where the file ended that day. The leader goes back from the end instead, in time proportional to the rows after the window's start.
- **A running maximum of the time of day.** One clock that was briefly a year ahead would put every later record in next year.
- **A stamp in each row.** Pads already carry their chunk's last stamp, and a read of 48 bytes gets it, so rows didn't have to grow.
- **Summaries on disk.** They would need a format, repair and a migration. A cold search reads half a chunk on average.

An entry of a summary describes one frame, and depends on no other entry. So an append looks into its batch only if that crosses a multiple of 256 KiB, and any other batch costs one comparison.

## What a search reads

On a file of 640 MB in chunks of 64 MiB, the three servers together read 0.3 to 1.3 MB to resolve a time while they had the summaries from appending and were otherwise idle. After a restart they read 2 to 90 MB, hedged searches included.
Repeating those searches at first read as much again, because each went to a holder at random. All readers now prefer the same one.

The cold searches took 12 to 62 ms, in an unoptimized build on a busy machine, with the page cache left as it was. So that says little of a real disk. A larger file adds only rows for the leader to pass, and no file of 20 GB has been timed.

## The limits

- A window doesn't know when its neighbour was read. So after a reopened seal it delivers the resent copy of a record that came back, which repeats the record if the neighbour was read after the reopening. The other choice loses the record if the neighbour was read before.
- The stop is resolved before the first record is given, so a follower can't stream up to a time in the future.
- A cold search that is slow is hedged like any read, so up to three disks may scan the same chunk.
- The simulator checks windows during faults until a coordinator's clock is stepped, and on the file at rest whatever clocks did. It leaves out files with a trim, a void or a reopening, where a repeat is allowed. The lab steps no clocks.

## Tests

    cargo test --workspace --test slow_model times::
    cargo test --workspace --test stories -- times::
    python -m pytest testing/interop/test_times.py
