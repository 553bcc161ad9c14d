# W61: A Python `append` that is interrupted may have queued its record (open)

## How it showed

A program appended in a loop, and a timer's handler raised `KeyboardInterrupt`, as Ctrl-C does. Of 167 calls that raised it, 92 had their records in the file.
Promise 65 of [the frozen list](../testing/promises/PROMISES.md) says that such a call has queued nothing. The guide has admitted otherwise since eff2dbfa, but it wasn't listed as a bug.

## Cause

CPython runs a signal's handler when a native call has returned, and before the caller has its result. By then the record is queued.

## Fix

None was tried. `append` could look for a signal just before it queues the record, which would narrow the window and not close it. To close it, a record would have to be withdrawn when its `Ack` is dropped by that exception,
and the package can't tell that from an `Ack` that the program ignores.

## Test

    python -m pytest testing/interop -k interrupted_append    # expected to fail

## What is left

All of it.
