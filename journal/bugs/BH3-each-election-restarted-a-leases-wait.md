# BH3: each election restarted the wait for a lease to run out

- **Found by** an independent reading of [the journal](../timers-and-elections.md).
- **How it showed.** If none of a lease's three servers answered, and no term lasted 11 s, the file took no appends.
- **Cause.** A new leader treated every lease as just renewed.
- **Fix.** At level 2, the catalog notes the uptime before which each inherited lease was last renewed, and later leaders count from that. Earlier levels have no place for it.
- **Cost.** Each lease has one more field.
- **Test.** `a_lease_with_no_live_replica_runs_out_however_often_the_leader_changes`.
