# W1345: A commit beyond the end was taken during a failover

- **Found by** an independent test of the catalog.
- **How it showed.** A group committed 25 on a topic of 10 records just after the primary was killed. It never got the next 15 records.
- **Cause.** The leader asked only an open lease's primary for its count, and left an ended lease to its seal. But only a seal from disks alone lowered places.
- **Fix.** The leader waits for an ended lease's seal, and refuses a number beyond it. It also refuses a number that no lease has reserved yet, since one could be granted before the entry is applied. From level 4 every lease that settles lowers any place beyond it.
- **Tests.** `a_commit_beyond_the_end_is_refused_during_a_failover_too` and `a_place_that_its_lease_never_reached_is_lowered_by_any_seal`.
- **Cost.** A commit of records that the leader hasn't heard of waits for the failover. Below level 4 it also waits for the seal of a skipped lease.
