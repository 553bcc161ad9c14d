# W92: A read of more records than the file had could leave out its first

## How it showed

The review of [W53](W53-a-follower-began-short.md) scripted it. A provisional chunk showed a writer's record 2 and another's record 7, and the next chunk had a resend of record 2. `tail -n 10` was opened, and a second seal then found three more records in the first chunk, among them that writer's record 3.
The reader gave four of the file's five records, with no error. That breaks promise 32 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

The estimate counted record 2 by its resend, and so began after its first copy, yet said that the file had nothing before that start. The reader rightly took the resend for a duplicate, and saw no reason to begin sooner.

## Fix

If the file has too few records, the estimate begins at the lowest that it has met, whichever copy it counted (`read/last.rs`).

## Test

```sh
cargo test --workspace --test scripted more_records_than_the_file_has
```

It failed before the fix, with record 2 missing.

## Cost

None is known. No format or message changed.

## What is left

Nothing is known.

## Review

An independent review read the fix, and saw its test fail without it. It found no fault.
