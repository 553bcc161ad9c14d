# W901: A consumer that trimmed to its own cursor got records twice

## How it showed

A consumer read records 0 to 3, ran `trim --cursor`, and then read 3 and 4. It took one failover, and an independent check saw it in 9 of 28 random runs.

## Cause

The trim took the first copy of a resent record. The look-back passed over the trimmed part, found no copy, and delivered the second.

## Fix

The reader can't just drop such a record, since its first send may never have been stored. So there are two parts.

1. **The trim keeps what a look-back can need.** A writer resends a record only until it gives up. The coordinator knows when each chunk was finished, and so can bound when the oldest unread record was stored.
   A trim to a cursor keeps every chunk that was finished within `resend_window` before that, and the leases that overlap them (`catalog/housekeeping/resend_horizon.rs`). The window is two minutes, and writers give up after one by default.
   It counts from the cursor's place and not from now, so it also serves a consumer that is days behind.
2. **A look-back that meets a hole says so.** If the hole is where this reader, or an earlier one of its cursor, may have delivered records, a resend that can't be accounted for is the error `MayRepeat`.
   So a window that is too short costs an error and never a repeat. The error says how to go on, and `--allow-repeats` now works with a cursor, in `tail`, at the gateway and in Python.

Other ways that were considered, and not built:

| Way | Why not |
|---|---|
| Keep only the stretch before a failover that has happened | The resend, and even the failover, can come after the trim. A lost reply and an ordinary hand-over also store a record twice |
| Scan the unread records for their lower bounds | It misses the resends that have yet to arrive, and reads the whole backlog for each trim |
| Put each writer's last sequence number in the cursor | Thousands of writers don't fit in a URL, and nobody knows when a writer has finished |

## Test

`cargo test --workspace --test cluster consumers` trims between every two frames, through twelve failovers, on a narrow file and on a wide one. `cargo test --workspace --test scripted repeats::a_cursor` has the error.
The probe `duplicates` is the first case. The simulator's polling consumer now trims to its cursor, with a window that is far too short, and its checker no longer excuses a repeat after a trim.

## Cost

A trim to a cursor frees space about two minutes later than it did, and on a wide file a lease's life or two later still. While the file has a lease, the chunk before the cursor's stays. The trim makes one more call to the coordinator, which is a new request.
Speed was not measured.

## What is left

A consumer gets `MayRepeat`, and needs one run with repeats allowed, if a writer that its cursor no longer lists resends after longer than the window ([W16](W16-a-resend-after-the-window.md)), or if a trim by offset, age or size takes what it needs.
A hostile writer can cause that error by claiming an old first send.

## Review

An independent review found three ways in which a trim kept too little, each of which would have given `MayRepeat` though no writer had retried for a minute.

- A skipped lease may be sealed long after its successor took the resends, and the seal's time was taken for theirs. The search now goes back over failovers' seals to a chunk that was recorded on time.
- On a wide file, an old chunk let the trim take the newer chunks of a lower lease. Each lower lease that overlaps it is now checked.
- A cursor in the range of a lease that had taken nothing was treated as if the file were narrow there. The catalog now keeps the time of each concurrent lease's grant, and the window counts back from that.

`cargo test --workspace --test catalog resend_horizon` has the three, and each failed before its fix. The cost is a few bytes for each concurrent lease, and that a narrow file keeps the chunks of its latest leases while each of them has ended in a failover before filling one.
Two rare cases were only read, and still shorten the window. One is a late seal that falls exactly at a chunk's end. The other is a lease that stored nothing and outlived the leases above it.

The simulator's consumer does trim, since its window is one second, but only in files that an operator trims too. It dropped chunks in 12 of 400 runs, from seed 8810000, and all 400 passed. `slow_seeds.rs` now demands that coverage mark.
The simulator accepts any `MayRepeat` in a trimmed file, so it shows that nothing is repeated, and not that the window is long enough. The probe `duplicates` passes.

A second independent review read the changes to the resend horizon (2cacd5b), and found no panic or unbounded loop. It didn't prove the horizon right. It ran nothing.
