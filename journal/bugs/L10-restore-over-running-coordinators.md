# L10: `restore` overwrote coordinators that had their data

## How it showed

One coordinator of a secured cluster was restored from a backup by mistake. It took over its healthy peers, and no directory kept a file that was made after the backup.
The same happened in an open cluster if the peers were down during `restore`, and came back later.

## Cause

`restore` took any failed call, such as one without credentials, for a stopped member. The restored member then had the highest term, and admitted any member of the same cluster as a learner.

## Fix

`restore` refuses if anything accepts a connection without saying that it is blank. That check alone can be raced, so each restore also begins a new *generation*, which every member's directory records.
A member disregards the logs of other generations, and a leader never admits their members. A restored member stops if a peer still has data. Once it has led, it is the older directory's member that stops.
Either way the directory is unchanged, and the error says how to keep each history.

## Test

```sh
python -m pytest testing/interop -k running_members
cargo test --workspace --test simulated other_histories
```

## Cost

The `member` file, `JoinCluster` and the members' status have a new field. `restore` needs credentials if blank coordinators of a secured cluster are already running.

## What is left

Generations are ordered by the time of day of their restores. A wrong clock can make the wrong one of two restored groups stop, but overwrites nothing.

## Review

An independent review looked, by reading, for an everyday fault after which the generations stop a healthy member, and found none: two generations exist only after a `restore`.
With `check_generation` disabled, the three tests of restores in `other_histories/mod.rs` fail.
