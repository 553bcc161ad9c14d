# W840: A Python `append` raised though its record had been sent, if a signal's handler was slow

- **Found by** a review of what the journal admitted, and then shown by a test of real processes.
- **How it showed.** A handler ran just as `append` returned, slept for a second, and raised. The record was in the file.
- **Cause.** [A held record](W61-an-interrupted-append.md) was released after 100 ms, whether or not a handler could still raise in place of its `Ack`.
- **Fix.** Once a handler has been seen to delay a result, the timer looks at the main thread's stack, and waits for as long as that handler is there.
- **Test.** `test_an_append_has_no_effect_however_long_a_handler_takes_to_raise` failed without the fix. Another shows that the record is sent once a slow handler returns.
- **Cost.** While such a handler runs, the record waits, and another thread takes the GIL ten times a second.

## The rest, fixed in 0.4.0

The record was still sent if the appender was used while the handler ran, as by a `flush` in the handler, or if a profile function took 100 ms. We had thought that no fix was possible, since a flush must cover every queued record.
But that `append` hasn't returned, so the flush needn't cover it. Now a held record is released only on evidence: its `Ack` is seen to arrive, or a thread that holds the GIL finds no hook running inside the call. No passing of time releases it.

- **Removing the timer altogether** lost. `list(map(append, stdin))` runs no Python code between records, so its last record would have waited for the next line. The timer stays, and only looks.
- **Failing the `Ack` after a handler's `close`** lost. A program that ignores its `Ack`s would lose a record that it now keeps. The record is sent if the handler returns, and the exit waits for it.
- The adoption of a repeated record, for one that had been sent though its `append` raised, is deleted.

Replaced tests: `test_an_append_that_is_interrupted_long_after_it_returned_is_stored_once_if_it_is_repeated` waited in a profiler until the record was stored, which no longer happens. Its successor asserts that nothing is stored, and keeps the other assertions.
