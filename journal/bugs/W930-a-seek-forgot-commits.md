# W930: A seek made a pool forget what it had committed

An independent test of [W790](W790-a-consumer-repeats-after-a-trim.md)'s fix found it, on real processes.

## How it showed

An operator moved a pool forward, past a record on which its workers failed. After a trim, the pool got a committed record's resend, with no error.

## Cause

A seek emptied the list of committed records if it went below the end of what had been *claimed*. An empty list says that nothing was committed, which was also false after any seek back that stopped short of the file's start.

## Fix

A seek that passes back over no commit keeps the list. One that does marks the listed records as unknown, unless it goes to the file's start. After such a seek, a trim keeps a failed lease for a few minutes, or else the consumer stops at a resend that it can't judge.

## Test

The story `a_seek_forgets_no_commit_below_its_place` fails without the fix.
