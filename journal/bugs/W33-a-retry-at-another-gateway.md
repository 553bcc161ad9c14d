# W33: A numbered batch that is sent again to another gateway was stored twice

## How it showed

The same numbered batch was sent to two gateways in turn. Both answered 200, and the file has it twice. The guide has always said so, but the frozen list counts a promise as broken even inside a noted limit.

## Cause

Only the gateway process that appended a batch remembered it. If the first gateway had the batch in doubt, its copy could also come after the shipper's later batches.

## Fix

The coordinators now give each numbered batch its writer (S23). The gateway's own memory of batches, and `CheckStored`, are gone.

- **A batch goes in parts of one request each.** A primary takes a request whole or not at all, and knows a repeat of a writer's last request. So a second sender never needs to know how far the first had got.
- **Before it sends a part, a gateway claims it,** and proposes a writer and a sequence number. The first claim wins, and later ones get the same answer. Every sender marks the records as resent, with a bound that the coordinators chose at the first claim.
  A primary removes that mark unless the lease has changed since, so readers seldom look back.
- **The gateway then reports the offsets.** A later claim gets those, and sends nothing. If the report is lost, the retry sends the part again, and readers drop the copy.
- **A writer is used again** only if the reply to that report says that nobody else was told to send under it. So a steady shipper keeps one writer, and no sequence number ever has two records.
- **A part's id depends on the claim of the part before it.** Without that, a batch whose first part had been lost or forgotten got that part appended after the rest.
- **Order** comes from the shipper's bucket, as before ([W17](W17-two-gateways.md)). A gateway also appends one producer's batches one at a time, so that none overtakes a part that is in doubt ([W35](W35-the-rest-of-a-batch-came-late.md)).
- **Claims are kept by token,** and a writer's id is bound to its token, so no token can answer for another's batch. Their number is limited by [pacing](W40-a-batch-forgotten-early.md).

While the coordinators have no leader, a numbered batch waits, and gets 503 at its timeout. Every request to a gateway already did, since it looks its file's name up. Promise 22 is about the client's appenders, which are unchanged.

### The attempt that failed

An independent review built a fix without the coordinators, in the commit "Try a writer for each numbered batch, with an id derived from it", and removed it in the next. Each numbered batch was a writer of its own, whose id was a hash of its producer, number and records.
No gateway can know whether it is the first to send a batch, so every record was marked as resent. The batch of the first test below was then read once, but two runs with no fault in them did worse than the bug:

| Run | Without the attempt | With it |
|---|---|---|
| An equal batch is sent under the same number, over ten minutes later | It is read | It gets 200, with no `Tallyfs-Repeat`, and readers skip it. [L41](L41-restarted-numbering.md) lasts for as long as the file, and is silent |
| A consumer trims to its cursor, and a new batch follows | It is read | The consumer fails with `MayRepeat`, since a first copy might have been in what it trimmed |

The fix has neither fault, since a claim expires, and its bound is in the lease that is open.

## Test

```sh
python -m pytest testing/interop -k 'appended_once_through_two or change_of_leader or is_killed_while or is_no_resend'
cargo test --workspace --test numbered_batches
cargo test --workspace --test catalog batches
```

The first three cases failed before the fix, and the fourth guards against the failed attempt's second fault. In the simulator, shippers retry at three gateways, two of which are paused or killed at any await, while leases split, merge and fail over, and leaders and servers crash.
Thirty seeds passed, in which a part was taken over by a second sender 637 times.

## Cost

Each part, of up to 1 MiB or 16,384 records, costs two log entries and a request for its lease, and the parts go one after another. These are three alternating runs of development builds on a busy machine, with three coordinators and batches of 10 KB:

| | Before | After |
|---|---|---|
| One shipper's median latency | 3.5, 8.0 and 11.9 ms | 8.4, 9.1 and 5.0 ms |
| 32 shippers, in batches a second | 2,350, 2,226 and 2,455 | 1,675, 2,263 and 1,965 |
| 8 workers under one name, in batches a second | 1,307, 1,069 and 871 | 174, 140 and 207 |
| One batch of 8 MB | 53, 49 and 51 ms | 124, 108 and 94 ms |

The first row is mostly noise, but the best runs suggest 1.5 ms more. Batches without a number take the same path as before. [W40](W40-a-batch-forgotten-early.md) gives the size of the table of claims, and the limit on their rate.
A primary keeps the offsets of each writer's last request, and a file now has a writer for each batch under way. With 64 shippers whose batches had 10,000 records, that filled its table and moved the lease about every 30 batches, at 84% and 94% of the old rate.

## What is left

A retry that takes a part over in a later lease is a resend. If it comes more than two minutes late, a consumer that trims to its cursor may get `MayRepeat`, as for any resend ([W16](W16-a-resend-after-the-window.md)), where it used to get a duplicate in silence.
A part that is claimed while its lease is being failed over is stored as a resend, even if that lease never got it. A reader that starts after that lease then waits for its seal, as it does for a part that was in doubt there.

## Review

An independent review found that a busy cluster forgot claims early, which is [W40](W40-a-batch-forgotten-early.md). It added two readers to the simulated story: one that keeps starting from the end, and a consumer that trims to a cursor which lists no writers, with a window of 20 s.
In 75 seeds neither was stopped, repeated a record or saw one out of order, and the consumer missed none.

It looked for a batch that is acknowledged and not read only by reading. A writer is used again only by the process that proposed it, and only after its part was acknowledged, so a late or doubled claim can't give a number to other records.
A claim's id has the token, the file's id, its last accepted loss and the records, which separates the other cases. The file's frontier never falls, so no copy is below a claim's bound.

The wait between one producer's batches stays. A gateway can't always tell a parallel worker from a shipper that has given up on a batch and gone on, and the second must not be overtaken by its own earlier batch.
