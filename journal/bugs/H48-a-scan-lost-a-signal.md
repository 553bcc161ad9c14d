# H48: Opening a scan could cost an asyncio program a signal

## How it showed

An independent review of [W20](W20-ctrl-c-in-a-scan.md) sent `SIGTERM` to a program just as it opened a scan. The handler that it had given to `add_signal_handler` never ran.

## Cause

Python tells which wake-up descriptor is set only when it is replaced. The package set its own, found the program's, and put that back. A signal that came in between was written to the package's socket, and asyncio learns of signals in no other way.

## Fix

The package asks with a spare pipe, and passes whatever that caught on to the descriptor that it then sets.

## Test

```sh
python -m pytest testing/interop -k never_touches_the_wake_up_descriptor
```

It failed before the fix.

## Cost

A process that scans keeps two more descriptors.

## What is left

If another thread is descheduled inside Python's C handler, between choosing the spare pipe and writing to it, that signal is passed on only when the next scan is opened. That is [H90](H90-a-signal-on-another-thread.md).

## Review

An independent review sent a signal at each step of opening a scan. None was lost, but a handler that raised could lose the descriptor itself ([H65](H65-ctrl-c-took-a-wake-up-descriptor.md)). The fix's `functools.cache` also failed the check of the package's types, and is gone. The review only read the code for forks and other threads.
