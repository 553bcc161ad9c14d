# L39: The copy of an unsealed lease loses a short frame between two bad sectors (open)

## How it showed

An independent review of [L19](bug-L19-last-replica-of-an-unsealed-lease.md) scripted it. A lease's only surviving disk had three records of 100 bytes in its log, with bad sectors under the first and the third. The lease was copied, and then all three of its disks were destroyed.
The seal waited with an alarm, as it should. But `repair give-up` then cost all three records, though the survivor had been able to read the second.

## Cause

After a failed read, the copy tries again 512 bytes further on, and searches back from the first read that works. That assumes that the bytes in between are one bad stretch, which holds for a replica's own file.
In the log, neighbouring frames can be in different sectors, so the copy can step over a good one, and has zeros in its place.

## Fix

None has been kept. With a step of 32 bytes, which is less than a frame, the test passes. But a bad sector of 4 KiB then takes 128 failed reads in place of 8. A drive may take seconds over each and the copy has two minutes,
so by that estimate one bad sector would leave the copy cut short, which is worse. The better fix is for a failed `Fetch` to say where the extent that failed ends. That hasn't been built.

## Test

    cargo test --workspace --test hidden_losses between_two_bad_sectors

It is marked as expected to fail.

## What is left

All of it. It takes two bad sectors under frames that are less than 512 bytes apart, the loss of all three of the lease's disks, and an operator's `repair give-up`. The source is never changed.
