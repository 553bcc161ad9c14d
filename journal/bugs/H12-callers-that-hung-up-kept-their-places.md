# H12: Callers that had hung up kept their places, and locked live ones out

## How it showed

In the collapse of [H1](H01-retries-buried-the-leader.md), one follower had 9,260 sockets in CLOSE-WAIT beside 2,029 live ones, and told live clients that it had too many connections.
In a test, one principal with no connection open had 5,000 long polls in flight, on a node whose whole budget was 200.

## Cause

A connection whose next request was waiting for memory wasn't read, so its caller's hang-up was never seen. And a request that wasn't read-only went on after a hang-up,
paid for by the allowance of a connection that no longer existed, while the caller's next connection got a new allowance.

## Fix

- While a request waits, for whatever kind of room, the node writes an empty message to its caller every second. If the caller has gone, the write fails, and the connection is
  dropped with its unread requests. Reading ahead would not do, since the hang-up can be behind any amount of data. Nothing is refused, so backpressure works as before.
- `Open`, `AwaitLease`, `CannotReach`, `GetFileToken` and `GetWriterId` are cancelled when their caller hangs up. A command that one of them has proposed is withdrawn
  if it is still waiting for its turn in the log.
- Any other request that outlives its connection is charged to its principal. While such requests help to fill that principal's share, its connections get no allowance.

## Test

`cargo test -p tallyfs-rpc --test hung_up_callers`.

## Cost

The protocol has a message that answers no call, of 22 bytes. A request that has to wait sets one more timer, and each request with a task of its own takes the
budget's lock once more. Speed was not measured.

## What is left

A caller whose machine has lost power or its network sends no reset. Its place is freed when TCP gives up on the probe, or when it is evicted for a newcomer.

## Review

An independent review read what each cancellable request leaves behind, and found no fault. A withdrawn grant frees the file for the next writer's request. A withdrawn hand-over has still used one of its principal's moves,
and the client's next report asks for it again. A node that is full refuses a call as `Unavailable`, and the client doesn't retry a user's call after that. The review ran nothing for this fix.
