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

    python -m pytest testing/interop -k interrupted_append    # `through_native_code` is expected to fail

Of 100 interrupted direct calls, none was in the file on Python 3.11, 3.12 or 3.13. On 3.10, and through `partial` or `*args` on all four, 47 to 62 were.

## Cost

Each append makes one more Python call. That was under 2% of the call's time in a development build. `Appender` has an operator, `<<`, that isn't meant for programs.

## What is left

Python 3.10 looks for signals after every call, and later versions do after a call that goes through native code: `map`, `functools.partial`, or `append(*args)`. The exception is then raised in the caller's frame, after the package's last
instruction has run. The only sign of it is that the `Ack` is dropped during an exception. That also happens in `f(out.append(record), g())` if `g` raises, so withdrawing the record then would lose one whose `append` had returned. That wasn't built.

The fix relies on where CPython looks for signals, which the language doesn't specify.

## Review

An independent review ran `_append.py` on Python 3.11, over a native stand-in for `Appender`, with a signal every 0.1 ms. Of 3,000 interrupted direct calls, none had queued its record.
It found one more case that is left. A trace or profile function that is written in Python, as a debugger's is, runs as `append` returns, and the signal's handler can raise in it. Then 979 and 875 of 3,000 had queued theirs.
The README and the guide now say so. The Rust side was only read: the operator returns without a further look for signals once the record is queued.
