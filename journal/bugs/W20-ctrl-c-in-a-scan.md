# W20: `except Exception` around a scan swallowed Ctrl-C

## How it showed

Ctrl-C during `pyarrow.table(scan)` or `polars.DataFrame(scan)` raised the engine's own exception, so a program that caught `Exception` carried on. The query did fail, so no partial result was taken for a whole one.
With every chunkserver paused, a DuckDB query on a scan was still running 8 s after Ctrl-C in three runs of four.

## Cause

Only text and an error number can pass through an Arrow stream. An engine that reads the stream on a thread of its own never lets the package see the signal.

## Fix

On the main thread, the stream keeps the signal handler's exception, fails as before, and sets a trace function on the frame that called the engine. Python tells that function of the engine's exception before it looks for a handler, and
an exception from a trace function replaces the one that it was told of. So the program gets one `KeyboardInterrupt`, from the engine's call, and tracing is off again. Python drops the trace function at that moment, and its finalizer puts back a debugger's tracing, if there was any.

Other threads learn of Ctrl-C from a native handler, which counts each `SIGINT` and calls the handler that it replaced. They once used Python's wake-up descriptor, which failed if asyncio had taken it.
There are four such handlers, each tied to one predecessor, since a single one that was put back in front of a library that chains to it would call itself for ever.
A thread that has then waited half a second for a batch fails the stream. DuckDB releases the stream on the main thread as its query fails, and the
package handles the signal there, in the same way.

A program's own handler for `SIGINT` can't run while an engine holds the main thread, and nobody can know whether it would end the query or let it finish. So a scan that was opened on the main thread then waits 5 s for a batch, which outlasts a failover, and fails.

An earlier attempt raised the signal again with `_thread.interrupt_main`. The second `KeyboardInterrupt` arrived inside the program's `finally` block, whose clean-up was then skipped, so it was taken out.
Ending the stream early without an error would also put the exception in the right place, but a query that writes its result would keep part of a scan for the whole.

## Test

```sh
python -m pytest testing/interop -k ctrl_c
```

## Cost

The package puts its handler in front of Python's whenever a scan is opened. A later `signal.signal` removes it until the next scan. Ctrl-C ends a stalled scan on any other thread of the process, and so does an earlier Ctrl-C that the program caught after that stream was opened.
A program whose handler lets a query finish gets the query's error instead, if the cluster then stalls for 5 s.

## What is left

Nothing that is left gives a wrong answer.

- If DuckDB sees the signal before the stream does, the query ends with its own `RuntimeError("Query interrupted")`. DuckDB has run the handler and raised by then, with no call to the package in between. A query of `range()`, with no scan in it, does the same.
- Polars' lazy scans and pyarrow's `Scanner` neither look for signals nor release the stream on the main thread. Their `KeyboardInterrupt` comes as the first handler of their exception begins, as it does after any such call into C. It isn't swallowed, but
  if that handler is a `finally` block, it is cut short.

## Review

An independent review interrupted 24 stalled DuckDB queries. 22 raised `KeyboardInterrupt`, and two DuckDB's own error. It narrowed [the test's allowance](../replaced-tests.md#ctrl-c-in-a-scan) for that error, and added a case under a debugger, which is now a test of its own.

A second independent review ran the tests of Ctrl-C, and [put that case back](../replaced-tests.md#ctrl-c-in-a-scan-under-a-debugger), since its replacement asked for less. It found that looking at the wake-up descriptor could cost asyncio a signal, which is [H48](H48-a-scan-lost-a-signal.md).
