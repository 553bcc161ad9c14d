# H27: A reader that wasn't being polled held up all of its client's calls

## How it showed

Seeds 731 and 1000000700 of the simulator failed at `7142487`, with a reader that never finished. In the first, the same client's appends were refused too, long after every fault had ended.

## Cause

[H1's fix](H01-retries-buried-the-leader.md) caused it. A call to the leader holds a place in its client's window, or in the line for one, and gave that up only when its future was polled or dropped.
A reader of a wide file keeps a future for each lease, and polls none of them between two records or during a look-back. One that was at the head of the line kept every later call out, the look-back's own included.

## Fix

Each call that uses the window runs in a task of its own, which ends when the caller drops the call. That covers every caller that puts a future aside, and not only the reader.

## Test

```sh
cargo test --workspace --test find_leader put_aside
```

It failed before the fix. The two seeds were traced at `7142487`, the second as far as the calls that waited in the line. They take other paths since the fix, so their passing now shows little.

## Cost

Each call from a client to the leader spawns a task and copies its request. Appends and reads of data don't. The time wasn't measured.

## Review

An independent review ran the `find_leader` and `scripted` tests, which pass. It only read the rest, and found no wrong answer and no twin.

- **Twins.** The review looked at the other locks and permits that are awaited. The two locks of `PrimaryCheck` are held by a lease's supervisor, which polls or drops them on every turn.
  The gateway's barrier lock and its permits for new tokens are held by a request's handler, under the request's deadline. The `rpc` crate has no new lock or permit that is awaited.
- **Cancellation.** A dropped call's task stops before it polls the call again. As before, a change that is dropped may already have been sent.
- **Order.** Calls that are made at once may now be sent in any order. The callers in this repository that were found to make calls at once only read, or open files.
- **Python.** A call is polled inside the runtime, and only after the check for a fork, so it spawns nothing in a child's copy of the runtime.

It left two remarks. A panic inside a call now leaves the caller waiting, in a program that doesn't abort on a panic as `tallyfs` does. That is now fixed as [H37](H37-a-panic-hung-a-librarys-caller.md).
And operators' calls and calls about membership, which use no window, still ran in the caller's future. One that was put aside could hold the older lock `discovering`, so that other calls left a silent leader only when they timed out.
Those now run in tasks too, and `a_call_about_membership_that_is_put_aside…` failed before that. Only chunkservers' calls don't, and their tasks always poll them.
