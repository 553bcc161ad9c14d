# W35: The rest of a batch that got 503 came after the shipper's next batch

## How it showed

An independent review found it in [the fix for a retry after a 503](../admitted-gateway-faults.md). A numbered batch of 30 MB got 503, and its shipper went on to the next batch at the same gateway. That one was stored in the middle of the first.

## Cause

A writer's queue holds 16 MiB. The gateway went on queueing the first batch after its 503, in turn with later requests.

## Fix

Nothing is queued after a request's timeout. A retry appends what is left, as in [W34](W34-a-batch-held-after-its-503.md).

## Test

```sh
python -m pytest testing/interop -k no_part_of_a_batch
```

It failed before the fix.

## Cost

A batch that takes several timeouts to append needs a retry for each.

## Review

An independent review read the fix, and found no way for a record to be queued after its request's timeout, or for a retry to skip one that wasn't acknowledged. It ran nothing.

A second independent review ran appenders with the two deadlines under random pauses and one-way cuts, in 40 seeds. No refused record was stored, none outlived its later deadline, and no batch had a gap or was out of order.
That was the client's part alone, with no gateway, and before the fix for W33 replaced those deadlines.
