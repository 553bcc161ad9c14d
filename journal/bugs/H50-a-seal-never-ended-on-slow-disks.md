# H50: A lease with a rotten frame was never sealed on slow disks

## How it showed

It was found in a search for other requests like those of [H45](H45-a-starved-servers-excess-replicas.md). Each of a lease's three replicas had another rotten frame, and the disks read 50 kB a second.
Every record was on two disks, but after 20 minutes the lease was still unsealed, and readers stopped at it. With chunks of 64 MiB, any disk that gives a seal less than 6 MB a second could do this.

## Cause

`ExamineRest` verifies the rest of a chunk, and the leader waited 10 s for it. The server went on reading, kept nothing of the result, and was asked again.

`FillHole`, `SetAside` and `CopyVerbatim` had fixed or capped timeouts too. A verbatim copy that outlasted its timeout was begun three times, each behind the last, and was then recorded as cut short.

## Fix

All of these wait for as long as their connection answers pings (`repair/long_calls.rs`). A seal still goes on after 10 s without a slow disk, if another has given it more frames.
`MakeCopy` and `Scrub` already joined or refused a repeated request. A repeated fence shares the scan of the first.

## Test

    cargo test --workspace --test slow_sources a_lease_is_sealed_from_rotten_replicas_on_slow_disks

It fails with a timeout of 10 s put back. The other three requests have no test of their own on a slow disk.

## Cost

A seal that merges replicas notices a silent server after 20 s, and not 10 s.

## What is left

Nothing.

## Review

An independent review found that a slow copy of one lease held up those of others ([H52](H52-a-slow-lease-copy-held-up-the-others.md)). Hung disks held up nothing for good in the random stories of [H45](H45-a-starved-servers-excess-replicas.md).
