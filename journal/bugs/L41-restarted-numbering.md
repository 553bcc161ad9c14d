# L41: An equal batch from a shipper that restarts its numbering is dropped

## How it showed

A shipper sends batch 0, restarts, and within ten minutes sends the same records as a new batch 0 under the same name. Both get 200, and the file has the records once.

## Cause

The gateway takes the second for a retry.

## Fix

Without help from the shipper there is none, since a retry is the same bytes at the same time, and has to be dropped. [The argument](../admitted-gateway-faults.md#an-equal-batch-from-a-shipper-that-restarts-its-numbering-is-dropped-there-is-no-fix) names the promises.

[The fix for W33](W33-a-retry-at-another-gateway.md) doesn't narrow this, since the coordinators learn nothing that one gateway didn't know. It widens it: the second batch is now dropped at any gateway, as a retry has to be.
Forgetting a producer's batches when its number falls would store a late retry of an old batch twice, which breaks promise 58.

So the shipper now says when it has restarted, as Kafka's producers do. `POST /v1/producers/NAME` gives an epoch, which joins the batch's hash.

| Question | Chosen | Rejected |
|---|---|---|
| What an epoch is | The position of its log entry, so that a forgotten producer can't get an old epoch again | A counter for each name |
| An epoch that the table doesn't have | 410 | Accepting it. A shipper that made up a fixed epoch would then lose batches as before |
| How the table is bounded | The token that has most, or has as many as its quota of names, loses its least recently used | Charging producers to that quota until they expire. A shipper that restarts in a loop under new names would stop its token from making files |
| Which parts of a batch are checked | The first, so that 409 means that nothing was appended | Every part, which could leave half a batch |

## Test

```sh
python -m pytest testing/interop -k 'restarts_its_numbering or older_run'
cargo nextest run --test stories numbered_batches
```

The first also shows the limit: without an epoch, the name, number and records are an idempotency key for ten minutes.

## Cost

A run costs one log entry, and a batch no more entries than before. A batch that was in doubt when its shipper stopped is appended again if the next run sends it.
