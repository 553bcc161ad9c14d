# W1503: A late batch is stored in a lease that moved for its gateway

- **Found by** a story, once other changes had shifted its timing. It is open. An independent test repeated it twice on real processes through HTTP, where closing the first connection prevents it.
- **How it shows.** A gateway is cut off from the chunkservers for over a second. Its producer, which isn't idempotent, sends `b` and `c` through another gateway without closing its connection. The cut heals before the batch's deadline, and the file has `a b c b`.
- **Cause.** The gateway reports that it can't reach the primary, and the lease moves. The new primary knows nothing of `b` and `c`. The gateway has seen no hang-up, pause or lapse, so it takes its client to be waiting.
- **The fix to try.** Let a lease inherit its predecessors' senders. Dropping every old batch at a new lease would fail the batches of each slow failover.
- **Test.** `a_batch_that_its_sender_gave_up_on_is_not_stored_in_a_lease_that_moved_for_its_gateway`, which is expected to fail.
