# W907: `tail -n` and `last=` gave old records once a file was wide

## How it showed

Sixteen writers at 13 MB/s widened a file on default settings. `Start::Last(1)` then missed the record that had just been acknowledged in 8 tries of 16.

## Cause

It took the records with the highest offsets. Leases that are open together have separate ranges, so the newest record may be in any of them.

## Fix

Records have no times, and the leases share no order. Two records are known to be in order only if they are in one lease, or one's lease precedes the other's. So the reader still takes the highest offsets, and then
checks that no lease with a record below them overlaps a lease with one of them (`read/last.rs`). If one does, it fails with `AmbiguousLast`, which says to start at the end or to set `width --max 1`.
Leases that have taken nothing don't count. So it answers on a wide file with one writer, on a file that has narrowed and taken enough records since, and whenever all the records are asked for.

`tail -f` with no `-n` says so and starts at the end, since its caller asked for no particular records.

## Test

`cargo test --workspace --test cluster default_width`, `cargo test --workspace --test scripted the_last_records`, and the probe `wide_by_load`.

## Cost

While several of a file's leases are taking appends, `tail -n N` and `last=N` are nearly always refused, and they stay so until N records have been appended through one later lease. The check makes a few more calls to the coordinator. Time was not measured.

## What is left

An answer for a busy wide file needs a time in each record, or one order for all writers. Neither was built.

## Review

An independent review added a test that grants, fills and seals leases at random, and compares each answer with the true order of the records (`the_last_records_are_refused_if_and_only_if…`).
It found no wrong answer, and no refusal where the order of the leases gives an answer. The probe `wide_by_load` passes.
By reading, the refusal is a little wider than it has to be. The coordinator knows when each chunk was finished, which could order two leases' records if one lease filled a whole chunk after the other had ended. The reader doesn't use those times.
