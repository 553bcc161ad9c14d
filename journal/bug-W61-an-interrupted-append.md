# W61: A Python `append` that is interrupted may have queued its record (partly open)

## How it showed

A program appended in a loop, and a timer's handler raised `KeyboardInterrupt`, as Ctrl-C does. Of 167 calls that raised it, 92 had their records in the file.
Promise 65 of [the frozen list](../testing/promises/PROMISES.md) says that such a call has queued nothing. The guide has admitted otherwise since eff2dbfa, but it wasn't listed as a bug.

## Cause

CPython runs a signal's handler when a native call has returned, and before the caller has its result. By then the record is queued.

## Fix

`append` is now a Python function, and queues its record with an operator of the native class (`tallyfs/_append.py`). CPython runs no handler after an operator. From 3.11 on it also runs none when a Python function returns to
the Python code that called it. So a signal either raises before the record is queued, or is handled at the caller's next call or loop, when `append` has returned its `Ack`.

## Test

    python -m pytest testing/interop -k 'interrupted_append or interrupted_under_a_debugger'

The cases of native code, unpacked arguments and a debugger are expected to fail, and on Python 3.10 all are. The suite runs whichever `python3` is on the path, and was last run on 3.11.

Of 100 interrupted direct calls, none was in the file on Python 3.11, 3.12 or 3.13. On 3.10, and through `partial` or `*args` on all four, 47 to 62 were.

## Cost

Each append makes one more Python call. That was under 2% of the call's time in a development build. `Appender` has an operator, `<<`, that isn't meant for programs.

## What is left

Python 3.10 looks for signals after every call, and later versions do after a call that goes through native code: `map`, `functools.partial`, or `append(*args)`. The exception is then raised in the caller's frame, after the package's last
instruction has run. A trace or profile function that is written in Python runs as `append` returns, and the handler can raise in it.

Three more fixes were built. The first two were small C extensions with a list for their queue, and ran on 3.10 to 3.13 with a stream of `SIGINT`. None was kept.

| Attempt | Result |
|---|---|
| Queue provisionally. Commit in a pending call, which Python runs just after it has looked for signals, and withdraw the record if its `Ack` is dropped during an exception before then | It loses a record whose `append` returned. In `list(map(append, source))`, if a native `source` raises, the last `Ack` is dropped in just the same state. A handler that is written in Python also runs the pending call before it raises, so interrupted appends were still queued |
| Defer the signal. Replace the process's C handler for `SIGINT` just before queueing, and have a pending call put it back and send the signal again | No interrupted append was queued: directly, through `partial` or `*args`, or under a trace function. Under a profile function most still were. But pending calls run only between Python's instructions, so `list(map(append, sys.stdin.buffer))` ignored three Ctrl-Cs while it waited for input |
| Have `append` clear its own frame's trace function, so that none runs as it returns | A tracer that pairs calls with returns loses its place: `coverage run --timid` reported the caller's later lines as never run. A profile function isn't affected |

Deferring could be taken further, with a C handler that lets the signal through whenever the main thread has released the GIL. That wasn't built. It would still leave Ctrl-C dead in native code that keeps the GIL, and the profiler's case open.
Every append of every program would also swap a handler that other libraries save and chain to. That risk was judged worse than the bug.

The fix relies on where CPython looks for signals, which the language doesn't specify.

## Review

An independent review ran `_append.py` on Python 3.11, over a native stand-in for `Appender`, with a signal every 0.1 ms. Of 3,000 interrupted direct calls, none had queued its record.
It found one more case that is left. A trace or profile function that is written in Python, as a debugger's is, runs as `append` returns, and the signal's handler can raise in it. Then 979 and 875 of 3,000 had queued theirs.
The README and the guide now say so. The Rust side was only read: the operator returns without a further look for signals once the record is queued.
