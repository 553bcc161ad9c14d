# H36: An ordinary power cut can raise the alarm for a coordinator's copy (open)

## How it showed

An independent review asked whether the alarm of [L27](bug-L27-last-second-of-a-newer-directory.md) needs an old image. It doesn't. All three coordinators lose power, and one returns with a slow disk. The other two elect a leader, which has a change in flight when it is deposed.
That member then keeps a copy in `replaced-TIME/`, and `status` is unhealthy until an operator removes it. Nothing is lost, and the cluster serves throughout.

## Cause

Each member that finds no other active skips a random number of terms. The slow member decides that with the others, but saves its vote and joins after their election. If it drew the highest term, the next leader's term
has leapt again, and the first leader takes that for another restart of all the members.

## Fix

None was built. A member could do without the copy if its own process took the entry, since not all the members have then restarted. That would also drop the copy that a running member keeps when it is forgotten and the others go on from old images.
Or the slow member could poll again once its vote is saved, and give up its leap, which means lowering a saved vote.

## Test

```sh
cargo test --workspace --test simulated returns_slowly
```

It is marked as expected to fail. The simulator's operator removes such a copy only after a coordinator's old image or rot, so a random seed that meets this bug fails with the alarm's text.

## What is left

All of it. Remove the copy that the alarm names.
