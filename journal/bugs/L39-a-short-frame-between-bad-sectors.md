# L39: The copy of an unsealed lease lost a short frame between two bad sectors

## How it showed

An independent review of [L19](L19-last-replica-of-an-unsealed-lease.md) scripted it. A lease's only surviving disk had three records of 100 bytes in its log, with bad sectors under the first and the third. The lease was copied, and then all three of its disks were destroyed.
The seal waited with an alarm, as it should. But `repair give-up` then cost all three records, though the survivor had been able to read the second.

## Cause

After a failed read, the copy tried again 512 bytes further on, and searched back from the first read that worked. That assumes that the bytes in between are one bad stretch, which holds for a replica's own file.
In the log, neighbouring frames can be in different sectors, so the copy could step over a good one, and had zeros in its place.

## Fix

The reply to a `Fetch` that begins in a bad sector says how many bytes in a row the replica has in that sector. The copy skips exactly those, and the search is gone. Once a read works, each skipped stretch is tried once more, in case its error has passed.
A failure that names no sector is never turned into zeros: after three tries, the copy fails.

## Test

    cargo test --workspace --test hidden_losses between_two_bad_sectors

It failed before the fix.

## Cost

The reply to `Fetch` changed. A bad sector of 4 KiB now fails two fetches, where it failed nine or more.

## Review

An independent review ran the test again on top of the log's filler, and only read the rest. It found no fault.
