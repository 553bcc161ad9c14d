# W61: A Python `append` that is interrupted may have queued its record

## How it showed

A program appended in a loop, and a timer's handler raised `KeyboardInterrupt`, as Ctrl-C does. Of 167 calls that raised it, 92 had their records in the file.
Promise 65 of [the frozen list](../../testing/promises/PROMISES.md) says that such a call has queued nothing. The guide has admitted otherwise since eff2dbfa, but it wasn't listed as a bug.

## Cause

CPython runs a signal's handler when a native call has returned, and before the caller has its result. By then the record is queued.

## Fix

The caller's receipt of the `Ack` commits the record (`crates/python/src/receipt.rs`). On the main thread, `append` reserves room and holds the record, and notes the caller's frame and instruction.

- The record is withdrawn if its `Ack` is dropped while an exception unwinds that very instruction.
- It is released by a pending call that finds the frame running or moved on, by any other drop or use of the `Ack`, by the appender's next call, or after 100 ms.
- If an interrupt follows a release, an equal record that comes next gets the same outcome. Only the next does, or "on", "off", "on" would end as "off".

`next(reader)` uses the same receipts. It only peeks at the record, and the reader passes it at its next use, so no cursor is made for each record.

The first design withdrew for any exception that isn't an `Exception`. That would lose a record in `list(map(append, source()))` if the source called `sys.exit`, and miss a handler that raises `TimeoutError`.
The traceback tells the cases apart: it has the caller's frame only if the interpreter itself is dropping the result. The first rule is used only under a profile function, where the result is dropped earlier.

## Test

    python -m pytest testing/interop/test_python_interrupts.py

It passes on Python 3.10, 3.11, 3.12 and 3.13. Without the fix, 16 of the 20 ways to interrupt `append` and all 4 for `next` failed on 3.11.

## Cost

In a development build on a busy machine, the main thread's time for a record of 100 bytes went from 2.0 to 2.2 µs for `append`, and from 1.0 to 1.3 µs for `next` (medians of three alternating runs). For 200 kB there was no difference beyond the noise.
They were 3.3 and 1.9 µs until the process id was cached.

The fix relies on the order in which CPython handles signals, pending calls and tracebacks, which the language doesn't specify.

## Earlier attempts

`append` was once a Python function that queued with a native operator, after which CPython runs no handler. That held only for direct calls from 3.11 on. On 3.10, and through `partial` or `*args`, 47 to 62 of 100 interrupted calls were in the file,
and under a trace or profile function 979 and 875 of 3,000 were.

Three more fixes were built. The first two were small C extensions with a list for their queue, and ran on 3.10 to 3.13 with a stream of `SIGINT`. None was kept.

| Attempt | Result |
|---|---|
| Queue provisionally. Commit in a pending call, which Python runs just after it has looked for signals, and withdraw the record if its `Ack` is dropped during an exception before then | It loses a record whose `append` returned. In `list(map(append, source))`, if a native `source` raises, the last `Ack` is dropped in just the same state. A handler that is written in Python also runs the pending call before it raises, so interrupted appends were still queued |
| Defer the signal. Replace the process's C handler for `SIGINT` just before queueing, and have a pending call put it back and send the signal again | No interrupted append was queued: directly, through `partial` or `*args`, or under a trace function. Under a profile function most still were. But pending calls run only between Python's instructions, so `list(map(append, sys.stdin.buffer))` ignored three Ctrl-Cs while it waited for input |
| Have `append` clear its own frame's trace function, so that none runs as it returns | A tracer that pairs calls with returns loses its place: `coverage run --timid` reported the caller's later lines as never run. A profile function isn't affected |

Deferring could be taken further, with a C handler that lets the signal through whenever the main thread has released the GIL. That wasn't built. It would still leave Ctrl-C dead in native code that keeps the GIL, and the profiler's case open.
Every append of every program would also swap a handler that other libraries save and chain to. That risk was judged worse than the bug.
