# W545b: Reads from an offset stop long after a cut

- **Found by** the simulator's seed 903 at `769b2d1b`.
- **How it showed.** Long after the faults, a read from the offset of a new record stopped with `MayRepeat` at the next frame, while Kafka's producers were appending.
- **Cause.** Since W545, a read from any offset beyond a cut takes the cut records to have been delivered. A Kafka producer's retry has no mark, so such a reader doubts the first batch of every producer (W272). Not even a trim ended that.
- **Fix, in part.** A cut that a trim has passed counts as trimmed, and so stops only a read that has `resumes` set, as the gateway's followers do.
- **Test.** `a_cut_that_a_trim_has_passed_stops_only_a_read_that_resumes`.
- **Cost.** After such a trim, a read from a bare offset gives a cut record's second copy, as it does that of any trimmed record.

## What is left

Until that trim the read still stops, and the gateway's followers from an offset stop after it too. A token that may append can cause the same stop, with a resend that points below the cut.
No disk has the cut frames, so nothing says whose they were, and a paused writer may resend at any time. Giving the record would bring back W545's silent repeat.
A look-back could clear a producer that has stored five batches since the cut, but not a new producer.
`a_cut_stops_no_read_from_an_offset_at_a_batch_that_came_long_after` is marked as expected to fail.
