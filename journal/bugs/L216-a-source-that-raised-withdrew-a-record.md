# L216: Python took back an appended record when its source raised

## How it showed

An independent test of the clients found it. `[*map(out.append, source)]` lost the record before each exception of the source, and the flush succeeded.

## Cause

[A held record](W61-an-interrupted-append.md) was withdrawn whenever its `Ack` was dropped while its instruction unwound. An instruction that unpacks or iterates leaves its unfinished container on the stack, so the source's exception looked like a signal's.
Under a profile function, any Ctrl-C that removed that function counted too, which is what [L191](L191-a-profiler-withdrew-a-record.md) had left.

## Fix

A record is withdrawn only if its instruction is a call, and that call is known to have succeeded: the exception was raised after it, or by the profile function itself as it was told of that call. Every other case keeps the record. Readers and consumers use the same rule.

A run on Python 3.10 then showed a second cause. The check for a result's arrival runs once, and gave up if any Python code was running inside the instruction. When that instruction later ran again and failed, as in `[list(map(append, lines)) for lines in files]`, the old record was withdrawn.
Now only a handler, tracer or profiler delays the arrival, and after that only an interrupt withdraws.

Two other designs were weighed, and neither was built. Never withdrawing brings W61 back, since CPython runs handlers between a native call's return and the storing of its result: 92 of 167 interrupted appends were stored then.
Withdrawing whenever a handler has run still loses the record if the signal comes while a native source, such as `sys.stdin`, is waiting.

## Cost

It still relies on CPython's order of unwinding. If Ctrl-C is raised inside a profiler that is a callable object or a `partial`, just as `append` returns, the record is now stored.

## Test

The tests named `withdraws_no_record` in `testing/interop/test_python_interrupts.py`.
