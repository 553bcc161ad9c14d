# W51: A reader that had forgotten a writer repeated a record that an open lease then lost

## How it showed

Seed 8508197 of [a test against a model](../hunt-readers.md) found it. A follower gave a record from an open lease, and forgot its writer to make room for others. All three of the lease's disks lost the record. The follower then gave the resent copy, with no error.
By default a reader forgets writers only after it has met over 100,000.

## Cause

A look-back notices such a cut by finding no frame at the last offset that was delivered from the lease. After an eviction it scans only as far as the last evicted writer's frame, and that offset was further on.

## Fix

A look-back also expects a frame where the eviction ended. If there is none, the reader stops with `MayRepeat`.

## Test

```sh
cargo test --workspace --test scripted its_open_lease_was_cut
```

It fails without the fix, with the record repeated, and so did the seed.

## Cost

At first a reader could stop needlessly after a second seal, which was [H106](H106-a-needless-stop-after-a-second-seal.md). No format or message changed.

## Review

An independent review saw the scripted test fail without the fix, and ran [the model](../hunt-readers.md#review) on new seeds.
