# H141: After an election, repair outwaited a short grace period, and asked a dead holder first

## How it showed

`endless-faults` [failed now and then](H139-a-new-file-hid-an-overdue-sync.md) with chunks that were repaired too late, or were left on the slow disk alone. Its grace period is 1 s. Every copy was then logged for 30 runs.

## Cause

- A server is cut off 2 s before an election, which is just when the old leader would record it as down. If that was missed, the new leader waited 15 s for it, whatever the grace period. Copies began under 3 s before the scenario's end.
- For 6 s after an election, a server that the leader has yet to hear from counts as up, and was as likely as any other to be a copy's first source. Copies waited 3 s for it, by when their other source had turned slow, and took up to 16 s.
  A copy that asked the live source first took 25 ms.

## Fix

A grace period of under 15 s now ends on time for every missing server. No server goes missing until 6 s after an election, unless it was silent before.
A copy asks the holders that have reported to this leader first.

## Test

    cargo test --workspace --test leader dies_with_the_leader
    cargo test --workspace --lib has_heard_from

Both fail without the fix.

## Cost

With `--repair-delay` under 15 s, a server that takes longer than that, and over 6 s, to find a new leader has its chunks copied needlessly. The default is 5 minutes.

## What is left

Nothing.

## Review

An independent review saw the test of the sources' order fail without its fix, and reran the tests of elections, among them that of a cluster that comes back bit by bit.
By reading: with a delay of 15 s or more, a silence of under 15 s has never ended the grace period, so the old and the new conditions are the same, and the default copies nothing more.
The order drops no source, and its new key only breaks what were ties.
