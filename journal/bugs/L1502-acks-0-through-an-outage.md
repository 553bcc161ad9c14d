# L1502: Batches with `acks=0` that wait through an outage are dropped

- **Found by** an independent test of [the fences](../fencing-relayed-requests.md). It is open. No acknowledged record is lost.
- **How it shows.** A producer with `acks=0` sent ten records a second. Through two pauses of all the coordinators, for 7 s and 6 s, and one of the chunkservers, it lost 72. At level 3 a gateway's pause of 4 s lost 40. Release 0.4.0 lost none in either run.
- **Cause.** A gateway that has been away for 3 s can't tell whether the producer has gone on through another, and a newer lease can't either. So it drops the batch to keep the order, and this producer never sends it again.
- **The fix to try.** Let a lease inherit its predecessors' senders, so that its primary can vouch for an older batch. A gateway that has never known another could also keep the batch.
- **Test.** `a_batch_that_awaits_no_answer_is_stored_after_a_long_pause_if_nothing_has_followed_it`, which is expected to fail.
