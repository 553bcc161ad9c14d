# L191: Under a profiler, an exception withdrew a record whose append had returned

An independent reading found this before any release had it.

## Cause

A [held record](W61-an-interrupted-append.md) is withdrawn if Ctrl-C is raised inside a profile function as `append` returns. The test for that was only that a profiler had been set, and that the exception was no `Exception`.
So under `cProfile`, `list(map(out.append, source()))` lost its last record in silence if the source called `sys.exit` or was interrupted.

## Fix

Python removes a profile function that raises. The record is now withdrawn only if that has happened.

## Test

    pytest testing/interop/test_python_interrupts.py -k withdraws_no_record

## What is left

With a profile function that is written in Python, Ctrl-C can be raised inside it while it is being told of the source's own frames. By reading, that still withdraws the last record of the interrupted `list(map(…))`, whose `Ack`s the program never gets.
