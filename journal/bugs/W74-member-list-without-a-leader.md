# W74: A coordinator that found no leader listed the members for a revoked token

## How it showed

A coordinator was removed and left running, a token was revoked, and the other coordinators were then stopped. `member list` with that token succeeded at the removed one. Promise 86 of [the frozen list](../../testing/promises/PROMISES.md) says that coordinators refuse it.

## Cause

The fix of [X14](X14-member-list-for-a-revoked-token.md) sent a token to the leader only if the member could find one.

## Fix

A member that isn't healthy, and doesn't lead, takes no token for `member list`. Its HTTP routes already took none.

## Test

    python -m pytest testing/interop -k coordinator_that_was_removed

Its last assertion failed before the fix.

## Cost

While a secured cluster has no leader, `member list` needs the operator's credentials, as `member forget` does.

## Review

An independent review ran `member list` with a token while leaders were paused or killed, and it succeeded through each election. With no leader it failed without saying what would work, though the alert `TallyfsNoLeader` sends the operator to it.
It now says to give `operator.pem` and no token. The test checks that, and that the operator's credentials get the list.
