# L41: An equal batch from a shipper that restarts its numbering is dropped (open)

## How it showed

A shipper sends batch 0, restarts, and within ten minutes sends the same records as a new batch 0 under the same name. Both get 200, and the file has the records once.

## Cause

The gateway takes the second for a retry.

## Fix

There is none, since a retry is the same bytes at the same time, and has to be dropped. [The argument](admitted-gateway-faults.md#an-equal-batch-from-a-shipper-that-restarts-its-numbering-is-dropped-there-is-no-fix) names the promises.

[The fix for W33](bug-W33-a-retry-at-another-gateway.md) doesn't narrow this, since the coordinators learn nothing that one gateway didn't know. It widens it: the second batch is now dropped at any gateway, as a retry has to be.
Forgetting a producer's batches when its number falls would store a late retry of an old batch twice, which breaks promise 58.

## Test

```sh
python -m pytest testing/interop -k restarts_its_numbering
```

It is marked as expected to fail.

## Cost

A shipper has to put its start time or process id in its name. The reply has `Tallyfs-Repeat: true`, and the gateway logs a warning and counts it. If the first batch's gateway died before it reported the outcome, there is only the warning.

## Review

An independent review read the argument again and found no fix: only the shipper knows that it has restarted, and a new connection or a lower number is also what a retry looks like.
