# W54: A writer that numbers its resends backwards adds to the last records (open)

## How it showed

[W52](bug-W52-the-last-records-counted-a-late-resend.md) admitted it, and an independent review scripted it. A hostile writer sends its record 5, and in the next lease claims to resend its record 2. `tail -n 3` then gives four records,
of which the last three are right. That breaks promise 32 of [the frozen list](../testing/promises/PROMISES.md). W52's fix brought it, and is kept, since W52 needed only a failover, and this needs a hostile writer with a right to the file.

## Cause

The count leaves out every resend that comes after a later record of its writer. The reader leaves one out only if it hasn't seen all of that later record's lease, so that such a writer stops nobody ([X11](bug-X11-backward-numbers.md)).

## Fix

None was built. Moving the start isn't enough: if record 5 is the second of its lease, a reader that starts at it gives one record too few, and one that starts before it gives one too many.
Nor may the reader skip whatever the count left out, since a second seal can cut the later record, and an honest resend is then the only copy. The fix to try is for the count to read all of that lease, and to tell the reader what it found.

## Test

    cargo test --workspace --test scripted adds_nothing_to_the_last_records    # expected to fail

## What is left

All of it.
