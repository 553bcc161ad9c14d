# W1341: A start at the end skipped what was appended while it waited

- **Found by** an independent check of clients' histories, and an independent test of its leads.
- **How it showed.** With one secondary paused, `tail -f -n 0`, `consumer seek --to-end` and Kafka's `latest` passed records that were sent 0.1 s after they began. With a partition, they passed records that were sent 3 s later.
  A directory's follower passed records of healthy files while it waited for one file's servers.
- **Cause.** The start was each lease's commit mark or seal, whenever that came. [W990](W990-a-follower-skipped-what-came-while-it-waited.md) had fixed only the list of leases, and each file of a directory took its own.
- **Fix.** The moment of asking is noted once, for all the files of a read or a request. Marks that come within 50 ms are the start, and otherwise the frames' stamps give it (T14). See [one start for a reader](../one-start-for-a-reader.md).
- **Tests.** `no_start_at_the_end_skips_what_is_sent_while_it_waits_for_a_failover` and `a_follower_that_is_opened_late_starts_where_the_file_ended_when_it_was_asked_for`.
- **Cost.** A start by stamps takes about seven more requests for a file, and three more for each further lease. It waits for the seal of a lease that is skipped meanwhile, and for a time of day that isn't in doubt.
  A follower may then get resent records from up to a second before it asked. No format changes.
