# H380: A restored lease that took no record was called lost for good

- **Found by** an independent test of the operator's tools.
- **How it showed.** A backup had an empty lease, whose servers were then drained and retired. After the restore, readers stopped there, and only trimming all the earlier records got them past it.
- **Cause.** With all three disks destroyed, a seal needed one of the lease's chunks to be found elsewhere.
- **The first fix.** At level 2, a lease that was open in the backup is sealed empty once the search is over, if its commit mark shows no unrecorded record and nothing of it has been found. Whatever it took later is part of the accepted loss, of which readers are told.
- **Not chosen.** Doing the same for every restored lease would hide a real loss. One that was already failing in the backup may have records from before the backup that its commit mark lacks, so it stays lost.
- **Cost.** One byte for each lease. Backups of earlier levels behave as before.
- **Tests.** `an_open_lease_that_took_no_record_is_sealed_though_its_servers_are_gone` and `a_lease_that_the_backup_could_not_ask_stays_lost_with_its_servers`.
- **Why it was undone.** An independent test of the fix restored from a coordinator's directory, just after 300 records had been acknowledged and their three servers lost. `cat` exited 0 with none of them, since only a backup refreshes the commit marks. That is worse than the error.
- **The second fix.** The leader sets the flag only in the copy of the catalog that a backup saves, and only for the leases that reported to that backup. No coordinator's own directory has it for a running lease.
  What such a lease took later is then like any lease that was granted after the backup.
- **Its tests.** The two above now restore a real backup, and the first fails without the fix. `a_lease_stays_lost_with_its_servers_if_no_backup_asked_for_its_commit_mark` has the case that undid the first fix.
