# H18: A Python program hung at exit after a partial scan

## How it showed

`pyarrow.dataset.Scanner.from_batches(…).head(1)` on a scan printed its answer and never exited, in ten runs of ten.

## Cause

Arrow's read-ahead thread took the GIL to wait for the next batch. Python parks a thread that asks for the GIL during its shutdown, and Arrow's exit handler waits for that thread.
Without the GIL the program still crashed or hung in seven runs of ten, since Arrow can't take a batch that arrives while it is destroying its thread pools.

## Fix

A thread that Python doesn't know waits for a batch without the GIL. Python's own threads wait as before, so they still release the GIL and see Ctrl-C.
An `atexit` handler ends the streams that engines' threads have yet to finish, and waits for the engines to release them.

## Test

```sh
python -m pytest testing/interop -k part_of_a_scan
```

## Cost

An exit takes up to a second longer if an engine keeps a stream that it has stopped reading. The error that ends a scan has the client's text without the name of a Python exception before it. The package has one `unsafe` call, to ask whether Python knows the thread.

## Review

An independent review read the `unsafe` call, and ran six programs five times each: `head`, a reader that is never read, an iterator that is kept, a DuckDB query with a limit, a scan on a daemon thread, and a fork after a partial scan. All exited with 0.
What Ctrl-C does to a scan is [W20](W20-ctrl-c-in-a-scan.md).
