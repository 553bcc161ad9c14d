# X14: A removed coordinator listed the members for a revoked token

## How it showed

A coordinator was removed and left running, and a token was then revoked. `member list` with that token, at that coordinator, still gave every member's current role, condition and log index.

## Cause

Any member answers `ListMembers`, so that it works without a leader, and checks the token against its own catalog. [X7](X07-removed-coordinator-takes-tokens.md) had closed only the HTTP routes.

## Fix

A member that isn't healthy sends a caller with a token to the leader, if its poll of the members finds one. Callers with credentials are answered as before.

## Test

    python -m pytest testing/interop -k coordinator_that_was_removed

Its assertion that the token has been revoked failed before the fix.

## Cost

A token that can reach only such a member gets no list while the others have a leader.

## What is left

A healthy follower judges the token by its own catalog, and is behind by no more than the log that it has yet to apply. A member that found no leader did so too, which was [W74](W74-member-list-without-a-leader.md).

## Review

An independent review read the change and ran its test. It found nothing beyond what is left.
