# H65: Ctrl-C as a scan was opened could cost a program its wake-up descriptor

## How it showed

An independent review of [H48](H48-a-scan-lost-a-signal.md) raised `KeyboardInterrupt` at each step of opening a scan. After one step the program's wake-up descriptor was gone for good, so asyncio would have seen no signal again. It was so before H48's fix too.

## Cause

The handler raised just after `signal.set_wakeup_fd` had returned the program's descriptor, and before the package had stored it.

## Fix

Native code stores that result in a list, and `finally` blocks put the descriptor back and pass on the signals.

## Test

    python -m pytest testing/interop -k never_touches_the_wake_up_descriptor

It failed before the fix.

## Cost

None.

## What is left

Nothing is known to be.

## Review

An independent review called `watch` in a loop on Python 3.11, with a stand-in for the native module, and a real timer whose handler raised. After each of 10,000 interruptions the program still had its descriptor.
No handler can run between the start of the outer `finally` and the call that puts the descriptor back, because that stretch has no call and no loop. A debugger's line events there were not tried.
