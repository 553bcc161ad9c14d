# L18: Known damage was forgotten at a restart or a seal

## How it showed

In the simulator, a chunk was known to be bad in all three replicas. Ten minutes after its servers restarted, `status` said healthy while readers got an error.
In a test of the store, a scan found rot while the replica was taking a seal, and the replica was afterwards listed as sound. In both cases a surplus copy could be deleted on the strength of the bad one.

## Cause

The list of damaged replicas was only in the chunkserver's memory. And taking a seal cleared a replica's damage, even if that had been found after the seal's own check.

## Fix

Each damaged replica has an empty file in the disk's `damaged/` directory. A start lists those replicas as damaged before its first heartbeat, and verifies them again.
A seal clears only the damage that was known before it checked the replica, and a seal's scan isn't reused if another scan found rot while it ran.

## Test

    cargo test -p tallyfs-sim --test hidden_losses stays_an_alarm
    cargo test -p tallyfs-store --test store rot_that_is_found

## Cost

The disk's format has one more directory. A disk syncs two directories at most once a second while its list is changing, and a start reads its damaged replicas once more. Speed wasn't measured.

## The last second

The list was saved at most once a second, so a crash forgot what had been found since. Rot or a read error now has it saved at once, and only other changes wait.
That costs two syncs of directories for each find, one save at a time. `damage_is_saved_at_once_though_the_list_has_just_been_saved` failed before it.

## What is left

Damage has to be found again, by a reader or the scrubber, if the crash comes before that save has finished, or while the disk takes no writes. No fix can close that gap: a crash between the read and the next write
or message leaves every disk as if the read had never happened. Only verifying every replica before `status` exits 0 would do, and that takes hours after each crash.
[The promises](../../docs/promises.md#the-edge-of-the-fault-model) state that, and `damage_has_to_be_found_again_after_a_power_cut_that_comes_before_the_next_write` asserts it.

## Review

An independent review read the list's loading and saving, and ran the simulator's story. It left the last second as it is: damage that a crash makes a server forget is like damage
that hasn't been found yet, and a reader still gets an error and no wrong bytes.
