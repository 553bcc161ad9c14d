# W790: A consumer got a committed record again after a trim

## How it showed

The test of every reader found it, with trims that raced with consumers just after failovers. Single consumers and pools, natively and over HTTP, committed a resent record's first copy, and then got its second with no error.

## Cause

A consumer's place was a bare number. So it gave a resent record whenever the look-back couldn't find the first copy.

## Fix

From level 2, each commit lists its records as runs of one writer's sequence numbers, and the catalog keeps each consumer's latest 64 runs, with the offset below which it has forgotten some.
A consumer whose look-back meets a hole fetches that list. It drops a resend that is listed, and gives one that it can't have committed. Otherwise it stops with `ConsumerMayRepeat`, which `allow_gaps` gets past.

That alone would stop a queue with over 64 writers whose trims follow its consumers. So a trim to an offset, a time or a cursor keeps a failed lease of which a consumer has forgotten records, until that consumer is a resend window beyond it.
A consumer that the trim overtakes holds nothing back.

We considered three other fixes:

- Stopping as a read from a bare number does would stop such a queue after many ordinary failovers, and every new consumer of a file that starts with resends.
- A cursor's list has one run for each writer, and takes all before its end as settled. A pool commits in any order, so that would drop records. A set of runs doesn't depend on the order.
- Holding back every trim for every consumer needs no list, but would keep minutes of appends that nearly no queue needs, and wouldn't cover retention.

## Test

`test_a_consumer_gives_a_resent_record_once_though_its_first_copy_is_trimmed` was marked as failing, and now allows no error either. The consumers of that file's main test run during its racing trims.
The stories in `trimmed_first_copies.rs` cover the rest, and the simulator's checker no longer excuses a repeat by a trim, unless gaps were allowed.

## Cost

Each run adds about 20 bytes to a commit's log entry and 30 characters to a receipt, and every eight count as a name against the quota. A trim takes one more request. Speed was not measured.

A consumer can now stop where it went on. That takes a resend whose first copy is gone, and one of these:

- Its commits had no list: before finalizing, from a Kafka group, or of a batch that the gateway streamed.
- It has forgotten records of the failed lease, and a retention rule, `trim --age` or `trim --size` has cut just behind it.
- A trim has overtaken another worker's unfinished batch.

## A needless stop

An independent test of this fix found it. `consumers_horizon` kept only a lease that failed over, but one that is moved for a cut-off writer has resends too.
A trim of such a lease stopped a consumer whose list was incomplete: one with over 64 writers, or one whose list began in that lease.

Any hand-over can have resends, if a writer loses its connection just then, and the catalog can't know of that. So the trim now keeps every lease that has ended, on the same conditions.
A mark on moved leases would keep less, but needs a new format and misses the ordinary hand-overs. The story is `a_trim_keeps_a_lease_that_was_moved_for_a_writer_that_a_consumer_has_forgotten`.

This costs space. Where a consumer has had over 64 writers in its last few minutes of records, `trim --before` keeps those minutes even without a fault, as a trim to a cursor does.
It does so too for a few minutes after a consumer's list begins or is cut by a seek back. [W960](W960-a-consumer-stops-after-a-trim-of-an-open-lease.md) is what is left.
