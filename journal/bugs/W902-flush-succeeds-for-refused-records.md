# W902: `flush` and `close` succeeded for records that were refused

## How it showed

With every chunkserver dead, a flush succeeded after another thread's had raised, after a cancelled one, and after Ctrl-C had left a `with` block. So did a second `close`.

## Cause

The client cleared an appender's failure once it had been sent to any one flush, whether or not anybody received it. Python dropped its writer at the start of `close`, and took having no writer for success.

## Fix

A failure is never cleared: a flush succeeds only if every record before it was acknowledged. Python keeps the writer after `close`, so each later `flush` or `close` waits for the true outcome.
An `append` that is waiting for room when another thread closes the appender raises, and queues nothing. Python's guide no longer says that an interrupted call has done nothing, since CPython can raise just after it returns.

## Test

```sh
cargo test --workspace --test appends a_flush_that_is_cancelled
python -m pytest testing/interop/test_false_successes.py -k 'flush or close'
```

## Cost

After one failure, a program that goes on with the same appender has to use its acks, since its flushes keep failing. A closed Python appender keeps its small entry in the client until it is collected.

## Review

An independent review ran the Python tests, and read the client's acks, Python's `close` and the one test whose expectation changed. It found no fault.
