# W34: A gateway appended a batch minutes after its 503, though it had sent none of it

## How it showed

An independent review found it in [the fix for a retry after a 503](../admitted-gateway-faults.md). A cluster had too few servers, so a numbered batch got 503 with nothing sent. Its retry went to another gateway, and got 200.
The first gateway appended it too, once the cluster was back. Before that fix it would have been stored once.

## Cause

The gateway went on with every numbered batch for ten minutes, whether or not any of it was in doubt.

## Fix

Each record has two deadlines. It is refused at the request's timeout, unless one of its writer's outstanding records may have been stored. Only then is it sent again, for up to ten minutes more.
The gateway remembers how many of a batch's first records were acknowledged, and a retry appends the rest.

## Test

```sh
python -m pytest testing/interop -k 'could_not_send or however_many_503s'
```

The first failed before the fix. The second is unchanged, and shows that a retry at the same gateway is still stored once.

## Cost

An outstanding record takes one more timestamp.

## What is left

Records that are in doubt may still be stored after the 503. If the retry went to another gateway, readers drop them as second copies ([W33](W33-a-retry-at-another-gateway.md)).

## Review

An independent review read the two deadlines and what a retry appends, and found no fault. It ran nothing.

A second independent review ran appenders with the two deadlines under random pauses and one-way cuts, in 40 seeds. No refused record was stored, none outlived its later deadline, and no batch had a gap or was out of order.
That was the client's part alone, with no gateway, and before the fix for W33 replaced those deadlines.
