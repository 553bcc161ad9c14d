# H90: Opening a scan can cost an asyncio program a signal that another thread takes

## How it showed

Only by reading, as what [H48](H48-a-scan-lost-a-signal.md) left. Linux gives a process's signal to its main thread when it can, so it takes a signal that is sent to one thread, or a second one just behind the first.

## Cause

Python tells which wake-up descriptor is set only when it is replaced, so opening a scan sets a spare pipe for some microseconds. Python's C handler on another thread may choose that pipe, be descheduled, and write to it after the package has emptied it.
The signal is then passed on only when the next scan is opened, and asyncio learns of signals in no other way.

## Fix

The package no longer touches the wake-up descriptor. It counts `SIGINT` in [a native handler](W20-ctrl-c-in-a-scan.md).

## Test

    python -m pytest testing/interop -k never_touches_the_wake_up_descriptor

It fails if opening a scan replaces the descriptor at all.
