# W790: A consumer gets a committed record again after a trim

This is open, and no fix has been tried.

## How it showed

The test of every reader found it, with trims that raced with consumers just after failovers. Single consumers and pools, natively and over HTTP, committed a resent record's first copy, and then got its second with no error.
One pool did so though both copies were in the part that was being trimmed. The guide states this as a limit, but a cursor or [a window](W323-silent-windows.md) stops with `MayRepeat` in the same place.

## Cause

Consumers read with `at_least_once`, which gives a resent record whenever the look-back can't find its first copy.

## Test

`test_a_consumer_gives_a_resent_record_once_though_its_first_copy_is_trimmed`, in `testing/interop/test_every_reader.py`, is marked as failing.
The judge of that file's main test excuses no repeat, so its consumers are held still during the two trims that race with the other readers. A fix should let them run there too.
