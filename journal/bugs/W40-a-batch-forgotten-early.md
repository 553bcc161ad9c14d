# W40: A busy cluster forgot numbered batches within their ten minutes

## How it showed

An independent review of [W33](W33-a-retry-at-another-gateway.md) found it. Above 830 numbered batches a second in the whole cluster, a retry within ten minutes could be stored twice, with no warning.
In an open cluster, or under one token, a flood through one gateway pushed out the batches of every other. Each gateway used to have a memory of its own, so promise 58 had become weaker.

## Cause

The catalog kept 500,000 claims, and then forgot the oldest of the token that had most. A unit test expected exactly that.

## Fix

A claim is forgotten only when it has expired. While the catalog has 500,000, the leader lets one new claim through every 1.2 ms, in equal shares between tokens, or between addresses in an open cluster.
So the table stays within about a million, and a flood costs a quiet shipper a few turns. A repeat of a stored batch doesn't wait.

Refusing claims at a limit would have been simpler, but after a burst it would stop every numbered batch for minutes, until the burst began to expire.

## Test

```sh
cargo test --workspace --test numbered_batches a_flood_of_claims
```

It lowers the limit to 1,000, which the old code had no setting for, so it wasn't run against that code. It [replaces](../replaced-tests.md#the-limit-on-numbered-batches) the unit test that showed the early forgetting.

## Cost

A cluster can be held to 830 numbered batches a second, where it used to take over 2,000 and remember them for four minutes. Batches without a number aren't limited.

In a development build, 500,000 claims took 210 MB of memory and 40 MB of a snapshot. Encoding them all took 0.3 s, and restoring them 1.4 s. A full table has twice as many. A snapshot's layer has only the claims that have changed.

## What is left

The pace was run only in simulated time, at the lower limit.

## Review

An independent review found that only expiry now bounds the table, and that the new test didn't check it. The test now requires that claims are unpaced again ten minutes after the flood.
It only read the rest, and found no way to forget a claim early. A gateway's shippers share one turn in an open cluster, so a flood through a gateway does delay that gateway's other numbered batches. No change of leader was run during a flood.

## Copies of a claim

Later the flood's test had only 1,950 claims answered, though the pacer had given all of its 984 turns. A client's first attempts time out after 1 s, while the leader keeps them in line for 10 s.
Those claims were applied with nobody waiting, and each one's retry then took a second turn. A copy of a claim that has been applied adds no batch, so it now skips the pacer. A copy that joins the line before its original has been applied still takes a turn.
