# W18: A gateway took a batch for a repeat after its three replicas were lost

## How it showed

A numbered batch got 200. Its three servers were destroyed and forgotten, and the batch was sent again within ten minutes. It got 200 as a repeat, and was not in the file.

## Cause

The gateway remembers the first answer. The only loss that it heard of was a loss of the coordinators' history, through the file's `lost_through`.

## Fix

Before it answers a repeat, the gateway sends `CheckStored` with the batch's last offset in each chunk. That needs only the right to append. The batch is appended again if a chunk or its lease has no disk that isn't destroyed, or if it was sealed short of the offset.
While the lease is skipped and some disk may yet return, the retry gets 503.

Two losses leave no trace in the chunk table: a frame that an operator gives up on, and a lost chunk or lease that is then trimmed away. Each raises the file's `loss_count`, which `Open` gives and `CheckStored` compares. The leader commits that before it lets a disk give up on a frame.

Since [W33](W33-a-retry-at-another-gateway.md), the coordinators keep the offsets themselves, and make this check when a batch is claimed. `CheckStored` is gone, and `Open` no longer gives the count.

## Test

```sh
python -m pytest testing/interop -k 'all_forgotten or still_one_after'
cargo test --workspace --test catalog losses
```

The first loses an open chunk or a finished one, with and without a trim afterwards, and all four cases failed before the fix. The second shows that the loss of two replicas, or an ordinary trim, has nothing stored twice.

## Cost

A repeat costs one call to the leader. There is a new request, a new log entry, and a counter for each file. A batch that is sent again after a loss is stored whole, so any of its records that survived are there twice.
The counter is for the whole file, so a retry that spans a `repair give-up` was stored twice even if the frame was another batch's, until [W842](W842-a-retry-across-a-give-up.md).

## What is left

The answer is what the coordinators know. Until three dead servers' lease is skipped, or a finished chunk's disks are forgotten, a repeat gets 200, which is as true as the first answer was.
A short seal that was followed by a trim also got it 200, until [W96](W96-a-trim-hid-a-lost-batch.md) was fixed.

## Review

An independent review read the fix, and ran its tests on real processes again. It found no fault in the check. The check now also covers the first records of a batch whose retry appends the rest ([W34](W34-a-batch-held-after-its-503.md)).
