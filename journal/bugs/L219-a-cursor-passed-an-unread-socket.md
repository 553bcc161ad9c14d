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
