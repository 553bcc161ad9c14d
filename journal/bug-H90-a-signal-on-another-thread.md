# H90: Opening a scan can cost an asyncio program a signal that another thread takes (open)

## How it showed

Only by reading, as what [H48](bug-H48-a-scan-lost-a-signal.md) left. Linux gives a process's signal to its main thread when it can, so it takes a signal that is sent to one thread, or a second one just behind the first.

## Cause

Python tells which wake-up descriptor is set only when it is replaced, so opening a scan sets a spare pipe for some microseconds. Python's C handler on another thread may choose that pipe, be descheduled, and write to it after the package has emptied it.
The signal is then passed on only when the next scan is opened, and asyncio learns of signals in no other way.

## Fix

None was built.

## Test

    python -m pytest testing/interop -k reports_late    # expected to fail

The test plays the part of the C handler, since it can't deschedule a thread there.

## Cost

None, since nothing was changed.

## What is left

All of it. Making the spare descriptor a duplicate of the program's would narrow the race, but would keep the program's pipe open after the program had closed it.
