# H37: A panic in a background task hung the library's caller

## How it showed

A review of [H27](H27-a-paused-reader-held-the-window.md) found it by reading. It shows on a tokio runtime that has no timers, where every sleep panics: `stat` never returned, and nor did an `Ack`, a `flush`, or an `append` that waited for room.

## Cause

`tallyfs` aborts on a panic, and the client relied on that. In a Rust or Python program that links the client, a panic ends only its task. A `Task` whose work had vanished stayed pending, and nothing but an appender's own task ever fails its records.

## Fix

A `Task` whose work has panicked makes its waiter panic, as the same code would have without a task. That covers calls to the coordinators and a reader's fetches, and Python raises it as a `PanicException`. Each task that nobody awaits has a handler:

- A panic in an appender's task, or in its handling of a reply, closes the client's appenders of that file. Their outstanding records and their flushes fail as unknown.
- A panic in a connection's task closes the connection, which fails its calls.
- A panic in a follower's watch on a wide file's leases makes the reader panic.
- A renewal of a file token that panics is tried again.

The panic itself always goes on, so the simulator and the nodes stop as before.

## Test

```sh
cargo test --workspace --test e2e panics
```

The last two handlers have no test, and nor has Python's exception.

## Cost

None was measured.

## Review

An independent review read the fix for a handler that takes a lock which the panic still holds, and for an appender that closes without a panic. It found neither, and ran no new attack.

A second independent review ran a follower on a runtime that has no timers. The panic reached its caller, and that is now `a_panic_in_a_followers_task…`. It read that a Python scan takes a dead task for a failure, and not for the end of the file.
