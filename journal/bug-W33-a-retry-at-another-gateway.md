# W33: A numbered batch that is sent again to another gateway is stored twice (open)

## How it showed

The same numbered batch was sent to two gateways in turn. Both answered 200, and the file has it twice. The guide has always said so, but the frozen list counts a promise as broken even inside a noted limit.

## Cause

Only the gateway process that appended a batch remembers it.

## Fix

None has been built, and none has been shown to be impossible. [The gateway's design](gateway.md#recognising-a-retry) says why a producer's numbers can't simply be a writer's.

A batch could instead be a writer of its own, with an id that is derived from its digest, and always be marked as resent. Readers would then drop the second copy. But every batch would take a place in its primary's table of writers and in each reader's,
would cost a look-back over ten minutes of the file, and would still be dropped for an equal batch that came later. The other way is for the coordinators to keep each batch's digest and its writer, at the cost of a log entry for each batch.

## Test

```sh
python -m pytest testing/interop -k appended_once_through_two_gateways
```

It is marked as expected to fail.

## Cost

A load balancer has to hash `Tallyfs-Producer`, and a consumer that can't take a duplicate after a gateway's restart needs an id in each record.
