# W18: A gateway takes a batch for a repeat after its three replicas are lost (open)

## How it showed

A numbered batch got 200. Its three servers were destroyed and forgotten, and the batch was sent again within ten minutes. It got 200 as a repeat, and was not in the file.

## Cause

The gateway remembers the first answer. The only loss that it hears of is a loss of the coordinators' history, through the file's `lost_through`.

## Fix

There is none yet, and none was built. Reading the batch back would not do, since a shipper's token usually may not read. Forgetting every batch whenever any disk is forgotten would store retries twice where nothing was lost.
The coordinators would have to record each file's losses, including the frames that an operator gives up, which are not in their log, or answer a new request about a range of offsets.

## Test

```sh
python -m pytest testing/interop -k all_forgotten
```

It is marked as expected to fail.

## Cost

After giving up data, an operator has to restart the gateways before shippers send their batches again.
