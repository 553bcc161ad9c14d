# H26: Requests for leases starved in a client's window

## How it showed

An independent review of [H1](H01-retries-buried-the-leader.md) had one client call a leader that took 400 ms over each answer. With 100 calls of users always waiting, such as opens, a background
call got no turn in the whole 200 s of the test. With 100 background calls instead, some of them got none. Requests for leases and renewals of file tokens are background calls, so a file's records could time out
while the leader was answering the same client's other calls.

## Cause

All calls waited in one line, and left it at their deadlines. A user's call waits for 20 s, and a request for a lease for 3 s, after which it is made again from the back. So once the line was over 3 s long,
no request for a lease reached its head.

## Fix

Users' calls and background calls have a line each, and the two take turns. A background call keeps its place past its deadline for as long as the leader is answering the client's other calls.
If the leader is not, the call ends as before, so that a record that times out still says why.

## Test

`cargo test -p tallyfs-coordinator-client --test find_leader narrow_window`. Both tests fail without the fix.

## Cost

While a client's window is full of both kinds of call, each kind gets half of it. Speed was not measured. No format changed.

## Review

An independent review read the window's three lines (2747092), and found no way for either kind of call to starve the other, or to wait for ever on a silent leader. It ran nothing.
