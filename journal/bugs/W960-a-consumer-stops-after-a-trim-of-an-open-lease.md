# W960: A consumer stops needlessly after a trim of an open lease

- **Found by** a search for the twins of [W790's needless stop](W790-a-consumer-repeats-after-a-trim.md#a-needless-stop).
- **How it shows.** A consumer commits the records of over 64 writers, and `trim --before` drops some chunks of the lease, which is still open. The lease then moves or fails, and a writer that had been idle resends a record.
  The consumer stops with `ConsumerMayRepeat`, though the record was stored once. Nothing is lost or repeated, and one run with `--allow-gaps` gives the record.
- **Cause.** The resend's bound is the last commit mark that its writer knew, which lies among the trimmed records that the consumer no longer lists. A trim keeps only the leases that have ended.
  Once it keeps one, it keeps all later ones too, so a steady queue is exposed only in its first lease.
- **Why it stays.** Keeping open leases too would fix it. But then any queue with many short-lived writers could trim nothing that it had just consumed, which is a cost in plain use for a stop that takes a fault.
- **Test.** `a_trim_of_an_open_lease_does_not_stop_a_consumer_at_a_later_resend` is marked.

## Outcome

Fixed in 0.4.0, at level 3. No resend is stored once a trim has passed its bound. Its writer is told that the outcome is unknown, and the consumer goes on. See [readers keep only a position](../readers-keep-only-a-position.md).
