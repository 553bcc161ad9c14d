# H340: Python's `append` with headers swallowed Ctrl-C

## How it showed

An independent test of the clients found it. Three of 30 signals printed "Exception ignored", and the program ran on.

## Cause

Testing for a mapping runs Python code, and so a signal's handler. PyO3's cast discards that exception.

## Fix

It uses `isinstance`, whose exception is passed on.

## Cost

None.

## Test

`test_an_append_with_headers_swallows_no_interrupt` in `testing/interop/test_python_interrupts.py`.
