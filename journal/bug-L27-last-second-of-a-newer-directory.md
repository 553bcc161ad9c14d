# L27: A stale history replaces a change that was committed as the power failed (open)

## How it showed

Three coordinators confirm one change, and lose power within a second. All three are started on images from just before that change. One newer directory is then put back while the other two run. It follows the stale leader, and drops the change.

## Cause

A member saves its commit index within a second ([L16](bug-L16-newer-directories-put-back.md)). Until then, its disk holds the same bytes as it would if the change had never been committed, and Raft must be free to replace such an entry.

## Fix

None was made. Syncing the commit index before each reply would cost every change a second sync, and would save only the leader's directory. The other two directories would be overwritten as before.
Nothing is lost if every member is stopped before the directories are put back, as the guide says.

## Test

```sh
cargo test --workspace --test simulated as_the_power_failed
```

It is marked as expected to fail.
