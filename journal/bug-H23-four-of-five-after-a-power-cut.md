# H23: Five coordinators stop together, four return, and there is no leader (open)

## How it showed

All five coordinators lost power, and four were started. They elected nobody until `member forget` was run for the fifth.

## Cause

Five members promise to survive two old images at once (S18). Suppose that A, B and E commit a change which C and D miss, that all five lose power, and that A and B return on images from before it.
A, B, C and D then hold exactly the bytes that they would hold had the change never been made. Any rule that lets the four elect after an ordinary power cut lets them elect here too, and undoes a confirmed change.

## Fix

There is none that keeps that promise with quorums of three. Quorums of four would do, but five members would then not survive two failures. So this is open.
`--old-images-tolerated 1` chooses the other side, and four then go on by themselves.

## Test

```sh
cargo test --workspace --test stalls with_no_operator
```

It is marked as expected to fail.

## Cost

The cluster waits until the fifth member starts, or an operator runs `member forget`, which `member list` and the waiting members' logs give in full.

## Review

An independent review checked the argument, and it holds. A mark of a clean stop wouldn't help, since an image carries its mark with it. Nor would asking the chunkservers, since no server acts on a change such as `mkdir`.
The messages named the command but not its address, and only for a destroyed disk. They now give the whole command, which `e2e/members.rs` checks, and the alert points to `member list`.
