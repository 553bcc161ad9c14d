# H65: Ctrl-C as a scan was opened could cost a program its wake-up descriptor

## How it showed

An independent review of [H48](bug-H48-a-scan-lost-a-signal.md) raised `KeyboardInterrupt` at each step of opening a scan. After one step the program's wake-up descriptor was gone for good, so asyncio would have seen no signal again. It was so before H48's fix too.

## Cause

The handler raised just after `signal.set_wakeup_fd` had returned the program's descriptor, and before the package had stored it.

## Fix

Native code stores that result in a list, and `finally` blocks put the descriptor back and pass on the signals.

## Test

    python -m pytest testing/interop -k any_step_of_opening

It failed before the fix.

## Cost

None.

## What is left

The fix has had no independent review.
