# H191: A volume that moved with its address was taken for a copy

An independent reading found this before any release had it.

## Cause

A volume is detached from a machine whose process keeps running, and a new machine starts on it with the same `--advertise`. Until the name is moved, the old process answers at that address, so [the newcomer is refused](H150-two-servers-with-one-address.md).
That much is right. But the catalog also recorded its disk as a copy, so it stayed out after the old process had stopped, and the alarm told the operator to replace the only real disk with an empty directory.

## Fix

A disk that the incumbent has reported as failed isn't taken for a copy, as was already so when the addresses differ. The newcomer joins once the old process is missing and the address leads to the new one.

## Test

    cargo test --workspace --test stories volumes_that_have_moved_with_their_address

## What is left

If the newcomer asks before the leader has heard that the disk failed, it still counts as a clone, and has to be restarted once the old process has stopped.
