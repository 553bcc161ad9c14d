# W840: A Python `append` raised though its record had been sent, if a signal's handler was slow

- **Found by** a review of what the journal admitted, and then shown by a test of real processes.
- **How it showed.** A handler ran just as `append` returned, slept for a second, and raised. The record was in the file.
- **Cause.** [A held record](W61-an-interrupted-append.md) was released after 100 ms, whether or not a handler could still raise in place of its `Ack`.
- **Fix.** Once a handler has been seen to delay a result, the timer looks at the main thread's stack, and waits for as long as that handler is there.
- **Test.** `test_an_append_has_no_effect_however_long_a_handler_takes_to_raise` failed without the fix. Another shows that the record is sent once a slow handler returns.
- **Cost.** While such a handler runs, the record waits, and another thread takes the GIL ten times a second.

## What is left

If the appender is used while the handler runs, as by a `flush` or a `close` in the handler itself, the record is sent. No fix is possible there. If the handler then returns, so does `append`, and the flush must have covered its record.
Nobody can know during the flush whether the handler will return or raise. The marked test is `test_an_append_has_no_effect_if_a_handler_flushes_and_then_raises`.

The record is also sent if a profile function takes 100 ms before the interrupt, or if the main thread doesn't run for that long between the call's return and the handler's start.
In each case, repeating it as the next record stores it once.
