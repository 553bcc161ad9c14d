# W963: A consumer gave a writer's records out of order after a trim

- **Found by** an independent test of clients' histories. 0.2.0 has it too.
- **How it showed.** A failover stored some records twice, with the first copies on both sides of a chunk's end. `trim --before` dropped the first of those chunks. A new consumer then gave 41 42 43 44 39 40 with no error, where `cat` stops with `OutOfOrder`.
  Retention did the same after a lease had been moved for a cut-off writer.
- **Cause.** Consumers read with repeats allowed, so `classify` gave an unlisted resend without asking whether a later record of its writer had been given.
- **Fix.** A consumer that isn't shared judges such a record as `cat` does, and stops with `ConsumerOutOfOrder` until it is run with `--allow-gaps`. It also asks its list of committed records, since an independent test of this fix showed that a further trim ended the stop.
  A pool promises no order between batches, and goes on.
- **Other options.** Dropping the late record would keep order with no stop, but its acknowledged copy would never be delivered. Refusing the cut would leave retention's case, since the catalog doesn't know which cleanly ended leases had resends.
- **Test.** `a_lone_consumer_keeps_a_writers_order_though_a_trim_cuts_among_first_copies`. The simulator now accepts this stop on the terms on which it accepts a reader's `OutOfOrder`, and never from a pool or with gaps allowed.
- **Cost.** The consumer needs an operator. A token that lies about its resends can cause the stop too, as in [X11](X11-backward-numbers.md).

## What is left

These have no test.

- Kafka's consumers get the records in the order of their offsets, with no error. A stop there would need an operator to move each group, and no fix has been tried.
- Retention keeps a failed lease's chunks together, but not those of a lease that ended cleanly. Keeping those too would make every size limit inexact by a lease, and hasn't been tried.

## The outcome

At level 3 no trim falls between a dead frame and its earlier copy, so every reader, and Kafka, gets the first copies in order. See [trims that change no answer](../trims-that-change-no-answer.md).
