# W20: `except Exception` around a scan swallows Ctrl-C (open)

## How it showed

Ctrl-C during `pyarrow.table(scan)` or `polars.DataFrame(scan)` raises the engine's own exception, so a program that catches `Exception` carries on. The query does fail, so no partial result is taken for a whole one.
With every chunkserver paused, a DuckDB query on a scan was still running 8 s after Ctrl-C in three runs of four.

## Cause

Only text and an error number can pass through an Arrow stream. An engine that reads the stream on a thread of its own never lets the package see the signal.

## Fix

There is none. We tried raising the signal again from the stream, with `_thread.interrupt_main`. With pyarrow and Polars the `except` no longer swallowed it, but the second `KeyboardInterrupt` arrived inside the program's `finally` block, whose clean-up was then skipped.
That is worse, so it was taken out.

## Test

```sh
python -m pytest testing/interop -k ordinary_exception
```

It is marked as expected to fail.

## Cost

A program that retries failed scans has to look for `KeyboardInterrupt` in the exception's text, or set a flag in a signal handler of its own.
