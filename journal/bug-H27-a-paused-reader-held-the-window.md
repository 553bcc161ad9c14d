# H27: A reader that wasn't being polled held up all of its client's calls

## How it showed

Seeds 731 and 1000000700 of the simulator failed at `7142487`, with a reader that never finished. In the first, the same client's appends were refused too, long after every fault had ended.

## Cause

[H1's fix](bug-H01-retries-buried-the-leader.md) caused it. A call to the leader holds a place in its client's window, or in the line for one, and gave that up only when its future was polled or dropped.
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
