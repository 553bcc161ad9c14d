# W98: A stopped `tail --cursor` repeats records to a consumer that pauses for 2 s

## How it showed

In [the check's](../earlier-verdicts.md) seed 510 on 8bb4695, the consumer was short of CPU. A `tail --cursor` exited 1 after SIGTERM, the consumer got its one record whole, and the next run gave that record again.
Its stderr wasn't kept, so the cause there is an inference. The test gets the same result with no fault. That breaks promises 29 and 51 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

[W62's fix](W62-a-stop-cuts-off-a-slow-consumer.md) waited for as long as a pipe moved. If the pipe stood still for 2 s, a timer took the consumer for stuck, and ended the process.
A consumer that was only busy then read what the pipe held, which the cursor didn't cover. `cat --cursor` uses the same code.

## Fix

The timer is gone, with the shared count of bytes and the 4 KiB writes that served it. A stop waits for a pipe as it does for a socket: until the consumer has read the output or has gone, or until a later signal.
No frozen promise demands that one signal ends a `tail` whose consumer is stuck. Saving the cursor for what lies in the pipe would break promise 31.

After 2 s the process says once on stderr that it is waiting. A thread of its own writes that, so a stuck stderr can't block the later signal ([H91](H91-a-stop-stuck-on-its-last-words.md)).
It says nothing if stderr and stdout are the same stream, where the notice could land inside a record.

## Test

    cargo test --workspace --test e2e consumer

`a_stopped_tail_waits_for_a_consumer_that_pauses` and `a_stopped_tail_says_that_it_is_waiting_for_its_consumer` failed before the fix. Two tests that relied on the timer [were changed](../replaced-tests.md). Seed 510 was not run again for this fix.

## Cost

If a pipe's consumer really is stuck, one signal no longer ends the process. It takes a second, more than 2 s later, or SIGKILL. A parent that signals `tail` and waits for it must read the pipe or close it.

## What is left

Nothing is known.

## Review

An independent review read the change, ran the tests of consumers, and found nothing.
