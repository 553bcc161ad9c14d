# H91: A stopped `tail --cursor` never ended if its stderr was stuck too

## How it showed

An independent review of [W62](W62-a-stop-cuts-off-a-slow-consumer.md) sent stdout and stderr to one consumer that had stopped reading, as `2>&1` or a terminal does. With a pipe, either kind of socket or a terminal, no number of SIGTERMs ended the process.

## Cause

Before it exits, the process says why on stderr. That write blocked for ever.

## Fix

A thread ends the process 2 s later, whether or not the reason has been written.

## Test

    cargo test --workspace --test e2e the_same_stuck_consumer

The same steps, run by hand, hung before the fix.

## Cost

None.

## Review

An independent review stopped `tail --cursor` at 60 random places, with a pipe, a socket or a terminal, with and without stderr on the same consumer, and with one signal or two. Every process ended, and each that got one signal resumed exactly.
No cursor passed what had been read from a pipe, or written to a socket or a terminal.
