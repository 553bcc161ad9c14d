# W24: A resent copy of a record that was given up on is read out of order (open)

## How it showed

An independent review of [L1](bug-L01-rot-taken-for-the-end.md) found it. A writer's records 0 to 3 are in one chunk, and an operator gives up on the frame of record 2. The writer had sent records 1 to 4 again, into the next chunk.
A reader then gets 0, 1, 3, 2, 4 with no error. That breaks the order of promise 12.

## Cause

Since L1's fix, giving up keeps the frames after the lost one. The reader has delivered record 3 by the time that it meets the only remaining copy of record 2, and it must not drop that copy ([W4](bug-W04-the-only-copy.md)).

## Fix

None has been tried yet. The reader could look ahead for a resent copy when it meets a void, or fail at the late copy unless its caller allows that. L1's fix stays meanwhile, since the older behaviour lost the later records.

## Test

```sh
cargo test --workspace --test scripted not_reordered_in_silence
```

It is marked as expected to fail.

## Cost

It takes a frame that is lost on every disk, an operator's `repair give-up`, and a resend of that very record. Each record has its writer's sequence number, by which a consumer can notice it.
