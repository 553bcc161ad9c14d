# W21: Coordinators on old images give a false end of file if the lost lease's servers are down too (open)

## How it showed

Every coordinator restarts on an image from before a file's only record, while that record's three servers are down. After about 6 s, a reader is told that the file is empty. The alarm is raised only when one of the three returns.

## Cause

Nothing that is running knows of the lease ([W14](bug-W14-false-end-after-old-images.md)). Every running node is in the state that it would be in after an ordinary power cut from which three servers haven't returned.

## Fix

There is none that also lets readers go on after such a power cut, as promise 6 requires. It takes every coordinator on an old image at once, which is beyond the limit of promise 8.

## Test

```sh
cargo test --workspace --test known_faults though_its_servers_are_down
```

It is marked as expected to fail.
