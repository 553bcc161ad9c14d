# H73: A cut in the middle of a handshake stalls a writer for 5.8 s (open)

## How it showed

A review of [H1's fix](bug-H01-retries-buried-the-leader.md) cut a client off from its primary just after the primary's machine had accepted its connection. The append took 5.8 s. Before that fix it took under a second.

## Cause

A writer gives an accepted connection 5 s to finish its handshake, since writers that began again sooner kept servers from ever catching up. A cut link and a server that is behind are both silent, so the writer can tell them apart only by sending something.

## Fix

None has been built. The fix of H1 stays, since without it a crowd's records were never acknowledged. There are two ways to go on:

- A bare second connection would show within a second whether the machine is in reach. But each of a crowd's 18,000 slow handshakes would add to the server's accept queue, and an overflow of that queue looks like a cut.
  The tests of H1 allow each writer only one connection for that reason.
- TCP's own keepalives would cost the server's process nothing. They count in whole seconds, so they would bring the wait only to about 2.5 s. The simulated network would have to model them.

## Test

```sh
cargo test --workspace --test leader cut_off_in_a_handshake
```

It is marked as expected to fail. `a_new_client_leaves_a_primary…` limits the same wait to 6 s.

## Cost

One writer's appends wait, and nothing is lost. The cut must fall within the handshake, and must spare the primary's links to its secondaries, which would otherwise report it.

## What is left

All of it.
