# H191: A volume that moved with its address was taken for a copy

An independent reading found this before any release had it.

## Cause

A volume is detached from a machine whose process keeps running, and a new machine starts on it with the same `--advertise`. Until the name is moved, the old process answers at that address, so [the newcomer is refused](H150-two-servers-with-one-address.md).
That much is right. But the catalog also recorded its disk as a copy, so it stayed out after the old process had stopped, and the alarm told the operator to replace the only real disk with an empty directory.

## Fix

A disk that the incumbent has reported as failed isn't taken for a copy, as was already so when the addresses differ. The newcomer joins once the old process is missing and the address leads to the new one.

## Test

    cargo test --workspace --test stories volumes_that_have_moved_with_their_address

## A quicker move

A newcomer that asked before the leader had heard of the failure still counted as a clone. Now its disk counts as a copy only once the incumbent has reported a later stamp than the newcomer's, which a process that has lost its volume never can.
That takes up to two heartbeats for a disk with a lease, and 30 s for an idle one. If the incumbent dies sooner, a real copy is let in. It then has the newest stamp that anybody knows of, just as if it had started after that death.

    cargo test --workspace --test stories volumes_that_move_with_their_address
