# W54: A writer that numbered its resends backwards added to the last records

## How it showed

[W52](W52-the-last-records-counted-a-late-resend.md) admitted it, and an independent review scripted it. A hostile writer sent its record 5, and in the next lease claimed to resend its record 2. `tail -n 3` then gave four records,
of which the last three were right. That breaks promise 32 of [the frozen list](../../testing/promises/PROMISES.md). If record 5 was later in its lease, `tail` instead left out record 2, which `cat` gives.

## Cause

The count left out every resend that comes after a later record of its writer. The reader left one out only if it hadn't begun before that later record's lease, so that such a writer stops nobody ([X11](X11-backward-numbers.md)).

## Fix

The reader's own filter now does the count, and the reader leaves out the surplus ([W53](W53-a-follower-began-short.md)).

A reader from the end also no longer assumes that it hasn't looked back. Unless it has shortened a look-back, it knows as much as any other reader, and gives the resend wherever that reader would (`read/dedup/lateness.rs`).

## Test

```sh
cargo test --workspace --test scripted neither_adds_to_the_last_records
cargo test --workspace --test scripted model::last
```

Both failed before the fix.

## Cost

Such a writer makes the reader rehearse once more. If it does so in a provisional chunk, the reader may have to wait for that seal. No format or message changed.

## What is left

Where frames are gone, or a look-back was shortened, the hostile writer can't be told from an honest one whose record is late ([X11](X11-backward-numbers.md)). The reader then leaves that writer's record out, as
[the guide](../../docs/guide/reading.md#duplicates) says of a late one, and begins one record sooner.

## Review

An independent review ran the model on new seeds, with [W53](W53-a-follower-began-short.md#review)'s. It read every place that shortens a look-back, and found that each one says so. It found no fault in this fix.
