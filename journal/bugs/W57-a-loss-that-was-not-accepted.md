# W57: `accept-loss` could succeed without accepting anything

## How it showed

The leader changed while `accept-loss` was waiting for the old leases to run out. The request was sent again, and succeeded, so the command said that the cluster was running again. The next heartbeat raised the alarm anew.

## Cause

A leader with no alarm took the request for a resend of one that had succeeded. But a new leader has no alarm until a server reports to it. A restored catalog wasn't affected, since it carries its alarm.

## Fix

The request waits for the check of the history, as a reader does. It then finds the new alarm, and is refused with the advice to look and try again. An accepted loss counts as such a check, so that the resend which follows a success doesn't wait for servers that are gone.

## Test

    cargo test --workspace --test rolled_back_coordinators meets_an_election

It failed before the fix.

## Cost

None was measured.

## What is left

If the command is begun in the second before any server has reported, it says that the coordinators know of no lost history, and that nothing was changed.

## Review

The test's set-up was changed after the fix. An independent review took the fix out again, and saw the test fail because the request succeeded while the alarm stayed.
