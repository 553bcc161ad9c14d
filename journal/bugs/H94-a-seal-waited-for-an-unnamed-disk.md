# H94: A seal waited for a missing disk, and its alarm named only servers that were up

## How it showed

In three of [the simulated disasters](../hunt-operations.md), disks had been swapped between servers, and a backup was then restored. A lease stayed unsealed for good, and its readers waited.
The only alarm said that three servers had to be "back with their data", and all three were up and healthy. The same happens with no restore, if a lease's servers stop together and one returns with another server's disk in place of its own.

## Cause

A disk that has moved in replaces none, since two machines may only have swapped addresses. So the server's own disk counts as absent, and the seal rightly waits for it (S10).
But the alarm named neither that disk nor the command, and `server forget` without `--disk` is refused for a running server.

## Fix

The alarm names each absent disk that the seal needs, with the `tallyfs server forget ADDR --disk ID` to run if it is gone for good.

## Test

    cargo test --workspace --test hidden_losses a_missing_disk_of

It failed before the fix. It runs the command that the alarm names, and reads every record back.

## Cost

None.

## What is left

The operator still has to say that the disk is gone, since no node can know it.

## Review

An independent review ran the test and read the alarm's other cases, and found no fault.
