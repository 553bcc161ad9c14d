# W62: A stopped `tail --cursor` gives up on a consumer that is still reading

## How it showed

In [the check's](../earlier-verdicts.md) seed 402, a `tail --cursor` of 256 KiB records exited 1 after SIGTERM, in the middle of a line, and one record was given again. Its stderr wasn't kept.
The same happens with no fault. A consumer that took 4 KiB every 50 ms got half a line and exit code 1. One that took a record of 1 KB every 50 ms was given 229 records of 200.

## Cause

`print_and_save` ended the process 2 s after the signal, whether or not the output moved, and said that nobody was reading it. The reference allows that only if the output is stuck. `cat --cursor` uses the same code.

## Fix

[W98](W98-a-stopped-tail-and-a-pause.md) has since removed the timer that is described here, with its test and its small writes.

The 2 s apply only to a pipe that holds unread output. They begin again whenever either of two counts changes: the bytes written, and the bytes that the pipe holds (`FIONREAD`).
The second alone would miss a blocked write, which refills the pipe at once. A large record is written 4 KiB at a time, so that the first count moves during it.

The kernel frees a socket's or a terminal's queue only in blocks of some kilobytes, so a slow consumer of those can't be told from a stuck one. A stop waits for them until a later signal. It also waits for a slow sync of the cursor or of a file.

## Test

`a_stopped_tail_waits_for_a_consumer_that_is_still_reading` failed before the fix. Its consumer needs at least 12 s, so a fast machine can't pass it by luck.
`a_stopped_tail_gives_up_on_a_consumer_that_is_stuck` is new, and checks that the process still ends.

`a_stopped_tail_waits_for_a_slow_consumer_on_a_socket` has a consumer that takes 200 B/s.

A pipe, a Unix socket, a TCP socket and a pseudo-terminal were each tried by hand at that rate. The first fix waited only for the pipe, and gave the other three some records again. Now all four resume exactly.
Seed 402 was not run again.

## Cost

With `--cursor`, a record of 256 KiB takes 64 writes where it took one. The effect on speed was not measured. A stop lasts as long as a slow consumer needs. If a socket's or a terminal's consumer really is stuck, it takes a second signal.

## What is left

Nothing is known.

## Review

An independent review found that the fix left only SIGKILL to end a long stop. Further signals were ignored, so a consumer that took a byte now and then could hold the process for hours.
A signal that comes more than 2 s after the first now ends it with exit code 1. An earlier one doesn't, because `timeout` sends two for one request. `a_later_signal_ends_a_tail_that_is_waiting_for_a_slow_consumer` failed before that change.

The test of a stuck consumer fails by noise only if the machine stalls for 8 s. The test of a slow one would fail if its consumer, or the cursor's last sync, stalled for 2 s. Both passed on a busy machine.

A second independent review sent repeated signals with each kind of output stuck, and found [H91](H91-a-stop-stuck-on-its-last-words.md). It also made the change for sockets and terminals, which was reviewed with H91.
