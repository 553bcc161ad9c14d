# The gateway's admitted faults

The gateway's guide used to admit three ways to lose or repeat a record. This is what became of each. The tests are in `testing/interop/test_gateway.py`.

## A retry after a 503 was stored twice: fixed for numbered batches

At its timeout the gateway gave up on a batch, some of which was stored or in doubt, and forgot it. The retry was then new records, which no reader could tell from the first.

The records of a numbered batch that are in doubt at its timeout are now sent again for as long as a retry would be recognised, which is ten minutes. The request still gets its 503. The records keep their writer and their sequence numbers, so readers drop any second copies.
A retry waits for that first attempt until its own timeout, and then appends whatever wasn't acknowledged.

`test_a_numbered_batch_is_appended_once_however_many_503s_it_gets` has a batch that is in doubt, and one that is also too large to have been queued whole. Both were stored more than once before the fix.

It costs memory and waiting during an outage. Such a batch counts against its token's share of `--memory` for up to ten minutes, and so do the batches that are queued behind it in its bucket, though they get their 503 in time.
After an outage of over two minutes, a record may be resent beyond the default `--resend-window`. A consumer that trims to its cursor may then get an error, where it used to get a duplicate in silence.

A batch without a number has no fix. Its retry is byte for byte the same as a new batch of equal lines, which must be stored if it gets 200 (promise 55 of [the frozen list](../testing/promises/PROMISES.md)), and which would get 503 for ever if it were refused (56).
[W33](bugs/W33-a-retry-at-another-gateway.md) has since moved the memory of numbered batches from the gateway to the coordinators. A batch that is in doubt now holds up only its own producer.

## A tail that resumed from an offset repeated records: fixed

There were two causes.

- **The tail read a chunk that then shrank.** [W10](bugs/W10-cursors-after-a-second-seal.md) made a JSON tail wait for the seal to be finalized, with only a unit test. `test_a_tail_that_resumes_from_an_offset_repeats_nothing_from_a_chunk_that_shrank` now
  shows it on real processes. A second tail, which allows repeats, is its control, and does get the record twice.
- **The first copy of a resent record was trimmed or lost between the two tails.** The second tail was a new reader, and so gave the second copy. A tail with `from` is now taken to continue another that gave everything below that offset, and stops with 410 as
  one with a cursor does. `test_a_tail_that_resumes_from_an_offset_stops_at_a_resend_whose_first_copy_is_trimmed` failed before that. The cost is that a first tail which starts just there needs `seek=true` or `allow_repeats=true`.

A read that doesn't follow is a range, and still gives the first copy that the file has now. A consumer that polls has to use cursors.

## An equal batch from a shipper that restarts its numbering is dropped: there is no fix

Take two histories. In one, a shipper sends batch 0, its reply is lost beyond the gateway, and the shipper sends it again on a new connection. In the other, the reply arrives, and the shipper restarts and sends the same records as a new batch 0 under the same name.
Every node sees the same bytes at the same times. Batches 1 to N in between don't tell them apart either, since a shipper may have several batches in flight, and retry the oldest last.

In the first history, promise 58 forbids appending the batch again. Waiting brings no news, and a refusal that lasted would break promise 56, or have the shipper drop the batch all the same. So the second history gets the answer that the first is owed.
Kafka's idempotent producer escapes this only by taking a new id at each start, which a shipper does here by putting its start time in its name.

The window is as narrow as the promise allows: the token, the file, the name, the number and every record must be equal, within ten minutes. It is also loud, since the reply has `Tallyfs-Repeat: true`, and the gateway logs a warning and counts it.
`test_only_the_same_batch_for_the_same_file_counts_as_a_repeat` shows that any other batch is stored, and `test_equal_batches_are_all_appended_without_a_sequence_and_counted_as_repeats_under_one` shows the drop and its count.
It is listed as [L41](bugs/L41-restarted-numbering.md).

## Review

An independent review broke the first fix twice, since it went on with a whole batch after its 503 ([W34](bugs/W34-a-batch-held-after-its-503.md), [W35](bugs/W35-the-rest-of-a-batch-came-late.md)). It read the fix of resumed tails, and ran its tests.
Both arguments that no fix exists hold. A repeated batch without a number breaks no promise, and a dropped batch does, so only that is a known issue.
