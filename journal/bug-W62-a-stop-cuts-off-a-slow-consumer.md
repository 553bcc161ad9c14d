# W62: A stopped `tail --cursor` gives up on a consumer that is still reading

## How it showed

In [the check's](../testing/promises/verdicts/README.md) seed 402, a `tail --cursor` of 256 KiB records exited 1 after SIGTERM, in the middle of a line, and one record was given again. Its stderr wasn't kept.
The same happens with no fault. A consumer that took 4 KiB every 50 ms got half a line and exit code 1. One that took a record of 1 KB every 50 ms was given 229 records of 200.

## Cause

`print_and_save` ended the process 2 s after the signal, whether or not the output moved, and said that nobody was reading it. The reference allows that only if the output is stuck. `cat --cursor` uses the same code.

## Fix

The 2 s begin again whenever either of two counts changes: the bytes written, and the bytes that the kernel holds for the consumer (`FIONREAD` for a pipe, `TIOCOUTQ` for a socket or a terminal).
The second alone would miss a blocked write, which refills the pipe at once. A large record is written 4 KiB at a time, so that the first count moves during it.

## Test

`a_stopped_tail_waits_for_a_consumer_that_is_still_reading` failed before the fix. Its consumer needs at least 12 s, so a fast machine can't pass it by luck.
`a_stopped_tail_gives_up_on_a_consumer_that_is_stuck` is new, and checks that the process still ends.

A pipe, a Unix socket, a TCP socket with small buffers and a pseudo-terminal were each tried once by hand. With a consumer that took 10 KB/s the exit code was 0, and with one that took nothing it was 1, within 2.1 s.
Seed 402 was not run again.

## Cost

With `--cursor`, a record of 256 KiB takes 64 writes where it took one. The effect on speed was not measured. A stop lasts as long as a slow consumer needs. `TIOCOUTQ` takes one `unsafe` call.

## What is left

The kernel shows every byte that is read from a pipe, but frees a socket's or a terminal's queue only in blocks of some kilobytes. A consumer of those that takes less than a block in 2 s can't be told from a stuck one.
At 200 B/s the pipe's consumer was waited for, and the other three were not.

## Review

An independent review found that the fix left only SIGKILL to end a long stop. Further signals were ignored, so a consumer that took a byte now and then could hold the process for hours.
A signal that comes more than 2 s after the first now ends it with exit code 1. An earlier one doesn't, because `timeout` sends two for one request. `a_later_signal_ends_a_tail_that_is_waiting_for_a_slow_consumer` failed before that change.

The `unsafe` call is sound: the kernel writes one `int` to a live local, or fails. It is allowed for one function, as the project's others are. `cargo deny` accepts the bans, licences and sources.
The test of a stuck consumer fails by noise only if the machine stalls for 8 s. The test of a slow one would fail if its consumer, or the cursor's last sync, stalled for 2 s. Both passed on a busy machine.
