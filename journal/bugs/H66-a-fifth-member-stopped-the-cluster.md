# H66: Adding a fifth coordinator could stop the cluster

## How it showed

An operator grew a group to five without waiting for each newcomer to catch up, as a tool does that sets up several machines at once. From the fifth addition on, the leader confirmed nothing until four members voted. With a large catalog that outlasts every lease.

## Cause

Five members confirm no change that is on fewer than three disks (S18), and learners count towards the five. Three voters or fewer have a quorum below three. A removal could lead to the same state, in a group of six or more that had learners.

## Fix

`member add` and `member remove` are refused if the group has enough disks now and wouldn't afterwards (`check_keeps_serving` in `consensus/src/admin.rs`). The command tries again until its timeout, so with a small catalog it only waits.
A group that has already stopped takes any change, since that is how an operator gets it going.

## Test

    cargo test --workspace --test simulated before_its_newcomers

It failed before the fix, at the addition that made one member five.

## Cost

Such a command has to be given again once the learners have caught up.

## What is left

Nothing is known.

## Review

An independent review ran the test, and read which orders of additions and removals are refused. None is refused for good. The command didn't in fact try again, which is fixed as [H68](H68-clients-that-started-first.md).
