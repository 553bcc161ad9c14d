# W33: A numbered batch that is sent again to another gateway is stored twice (open)

## How it showed

The same numbered batch was sent to two gateways in turn. Both answered 200, and the file has it twice. The guide has always said so, but the frozen list counts a promise as broken even inside a noted limit.

## Cause

Only the gateway process that appended a batch remembers it. If the first gateway had the batch in doubt, its copy may also come after the shipper's later batches.

## Fix

There is none yet. [The gateway's design](gateway.md#recognising-a-retry) says why a producer's numbers can't simply be a writer's.

An independent review built one, in the commit "Try a writer for each numbered batch, with an id derived from it", and removed it in the next. Each numbered batch was a writer of its own, whose id was a hash of its producer, number and records.
No gateway can know whether it is the first to send a batch, so every record was marked as resent. The batch of the test below was then read once, but two runs with no fault in them did worse than the bug:

| Run | Without the attempt | With it |
|---|---|---|
| An equal batch is sent under the same number, over ten minutes later | It is read | It gets 200, with no `Tallyfs-Repeat`, and readers skip it. [L41](bug-L41-restarted-numbering.md) lasts for as long as the file, and is silent |
| A consumer trims to its cursor, and a new batch follows | It is read | The consumer fails with `MayRepeat`, since a first copy might have been in what it trimmed |

One design is left to try. Before it appends a numbered batch, a gateway would ask the coordinators for the batch's writer. They would draw one at random, and keep it for ten minutes under the batch's digest, with the commit mark of its bucket's lease as the bound for look-backs.
That has neither fault. It costs a log entry for each batch, and a place in the primary's and each reader's table of writers, and it needs a quota.

## Test

```sh
python -m pytest testing/interop -k appended_once_through_two_gateways
```

It is marked as expected to fail.

## Cost

A load balancer has to hash `Tallyfs-Producer`, and a consumer that can't take a duplicate after a gateway's restart needs an id in each record.
