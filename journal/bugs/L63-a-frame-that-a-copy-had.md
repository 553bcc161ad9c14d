# L63: An operator was told to give up a frame that a copy of the lease had

## How it showed

A random seed never sealed a lease. Its three servers had stopped, the first to return had been copied, and a frame had then rotted on that server, which was the only one of the three that had it.
The alarm said that no other disk could give the frame, and named `repair give-up`. That would have dropped a record which the copy had whole, and which in the scripted test had been acknowledged.

## Cause

A copy of an unsealed lease ([L19](L19-last-replica-of-an-unsealed-lease.md)) was asked only in place of a disk that had been destroyed, and the catalog forgot the copies at the seal.

## Fix

When none of a lease's disks can give a frame, the walk over its frames asks the copies that are up, and takes only good frames from them. So a copy never says where a chunk ends (`extend_from_copies`).
A provisional seal keeps the list of copies, and asks them for a chunk that none of its own disks confirms.

## Test

    cargo test --workspace --test known_faults from_a_copy

It failed before the fix.

## Cost

A provisional seal has one more field in a snapshot. A seal that waits for a frame asks the copies too on each try.

## What is left

Nothing is known.

## Review

An independent review had the frame rot after the seal and before it was final, with and without other rot in the copies. Every record was read (`a_provisional_seal_takes_a_frame_from_a_copy_of_its_lease`).
It stopped the copy's server, and found [L64](L64-giving-up-beside-a-silent-copy.md).

At first that test also passed if a provisional seal's list of copies was emptied. A second review found that its rot never reached the page cache, through which a copy reads its sources. The test now drops the cache, and fails without the list.
That review also found [W59](W59-one-repair-was-many-copies.md).
