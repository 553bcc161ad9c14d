# W545b: Reads from an offset stop long after a cut

- **Found by** the simulator's seed 903 at `769b2d1b`.
- **How it showed.** Long after the faults, a read from the offset of a new record stopped with `MayRepeat` at the next frame, while Kafka's producers were appending.
- **Cause.** Since W545, a read from any offset beyond a cut takes the cut records to have been delivered. A Kafka producer's retry has no mark, so such a reader doubts the first batch of every producer (W272). Not even a trim ended that.
- **First fix.** A cut that a trim had passed stopped only a read that had `resumes` set. That let such a read repeat a cut batch.
- **Fix.** No disk has the cut frames, but one had them while the seal was provisional. The leader now asks it for each Kafka producer's last batch, at once if it is the only holder and otherwise after a heartbeat, and logs the list.
  A cut keeps the producers whose batches it took. A reader asks for those with `ListCuts`, and stops only at one of those batches, trimmed or not.
- **Test.** `a_cut_stops_no_read_from_an_offset_at_a_batch_that_came_long_after` was marked as failing, and `a_cut_batch_stops_a_read_from_an_offset_even_after_a_trim` got the repeat.
- **Cost.** A log entry for each provisional seal of a Kafka file that has one holder or lasts a heartbeat, and a request for each lease in which a reader doubts a batch.

## What is left

If the holder is lost before it answers, the chunks have over 4,096 producers, or the lease has a void, nobody knows whose batches were cut. Reads then stop as before until the cut is trimmed, and afterwards only if they have `resumes` set.
Hiding the seal from readers until it is listed would close that, but every failover of a Kafka file would then wait for it.
`a_cut_whose_batches_were_never_listed_stops_no_read_at_a_batch_that_came_long_after` is marked as failing.

A resend that lies about being from below the cut stops the read too. That is [X11](X11-backward-numbers.md).

## Outcome

Fixed in 0.4.0. No reader is given a frame that a seal can cut, so a Kafka batch that follows a cut is in no doubt. See [readers keep only a position](../readers-keep-only-a-position.md).
