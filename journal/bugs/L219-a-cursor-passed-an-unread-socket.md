# L219: A cursor passed unread output if stdout was a socket

## How it showed

An independent test that followed the manual found it. A Node.js worker read none of 1,000 records, and the next run got none either.

## Cause

Only a pipe was asked how much it still held.

## Fix

A socket's send queue counts as unread. The kernel empties that queue when the reader leaves, but sets an error first, so nothing is saved once the socket or a write has shown one.

## Cost

A local socket counts each write with its overhead until all of it is read, so a worker that dies gets more records again than behind a pipe. Over TCP, what the peer's kernel has taken counts as read, since nothing tells of more.

## Test

`test_a_cursor_never_passes_unread_output` in `testing/interop/test_stdout.py`.

## What an independent test of the fix found

**`cat` exited 0 when its TCP connection was reset.** The fix excused a reset, since that is how a local socket's reader leaves, and took any error while waiting for a reader that had had enough.
Now only a pipe or a local socket is excused. Over a network a broken pipe fails too, since a peer that crashes gives either error. The cost is that a peer that leaves early on purpose gives exit code 1.
The test is `test_a_reset_of_a_network_connection_is_a_failure`.

**A cursor still passed unread output on a pseudo-terminal or a datagram socket.** A worker missed 300 of 300 records. The writing end of a pseudo-terminal can't count what is unread, and a datagram socket drops it without an error.
`--cursor` now refuses both before it prints anything. The cost is that a person at a terminal must add `| cat`, since nothing tells that terminal from a worker's.
The test is `test_no_cursor_is_saved_where_unread_output_cant_be_counted`.
