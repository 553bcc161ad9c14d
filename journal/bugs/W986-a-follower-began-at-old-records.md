# W986: A follower that started during a failover began at old records

- **Found by** the independent check of the promises, in the probe `busy_last`. [W990](W990-a-follower-skipped-what-came-while-it-waited.md)'s fix had caused it.
- **How it showed.** `tail -f -n 4` on a narrow file began some sixty records too early if the file's lease was failing.
- **Cause.** A follower kept to its first list of leases, and took the list's `next` for the end of one that had been sealed since. That is beyond a concurrent or skipped lease, but within an exclusive one that is still running.
- **Fix.** The follower lists the leases again if such a lease has ended. No other lease ran beside it.
- **Test.** `followers_that_start_during_a_failover_begin_at_the_failed_leases_end`.
- **Cost.** One more request. The follower then starts at the end as it is up to a quarter of a second after that lease was sealed or skipped.
