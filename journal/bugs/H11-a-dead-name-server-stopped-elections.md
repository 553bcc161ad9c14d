# H11: One dead name server stopped elections

## How it showed

With the first of two name servers silent, a name took 5 s to resolve. The leader of five coordinators was then killed, and there was no leader for 90 s, until the
name server came back. Likewise, a restarted member never rejoined over a round trip of 180 ms.

## Cause

A call that timed out closed its connection even if that was still being opened. Votes get 2 s and status polls 0.5 s, so each try began again from nothing, and none could finish.

## Fix

- A look-up outlives its caller, and connections to one name share it (`runtime/src/linux/names.rs`). If it takes over 50 ms or fails, the name's last address is used. Every
  connection still begins a look-up, so a changed address is seen as soon as a name server says so. This also serves pings, which could not wait 5 s.
- A call that times out leaves its connection open if the TCP connection has been accepted and the handshake is under way. One that has not been accepted is closed as before,
  so that TCP's back-off doesn't delay recovery from a partition. A call's request is queued only once the handshake is done, so one that timed out earlier is never sent.

## Test

`cargo test -p tallyfs-consensus --test stalls 180_ms`, `cargo test -p tallyfs-runtime --lib a_slow_look_up`, and `scripts/dead_name_server.py target/debug/tallyfs`.

## Cost

A name that has been deleted keeps its last address until the process restarts. The handshake still checks who answers there. A connection that is cut off in the middle of its
handshake can hold up calls to that node for 5 s. Speed was not measured. No format changed.

## What is left

A new process has no last address, so its first connection to each name waits for the look-up. With a dead name server, a command needs a `--timeout` of more than 5 s.

## Review

An independent review read the fix, and found no fault in it. `Connection::transfer` is no longer ordered with `send` on a connection that is still being opened, but no caller
that it found depends on that order: appends and replication use only `send_then`. It did not rerun the script with the dead name server.
