# H1000: A snapshot defeated both remedies in a lost lease's alarm

- **Found by** an independent test of the operator's tools.
- **How it showed.** A snapshot was taken while a lease was open, and the lease's three servers were then lost. The advised `trim` exited 0 and dropped nothing, and so did a purge. The alarm stayed, and never named the snapshot. A removed file's missing chunks after a restore did the same.
- **Cause.** No trim drops a lease while a snapshot has part of its open chunk (T13), and the alarms didn't look at snapshots.
- **Fix.** `Catalog::snapshots_keeping` lists the snapshots that are in the way, for that lease or a stuck one before it. Each alarm that advises a trim or a purge of a lease gives their `snapshot rm` commands.
  The alarm for a short seal needs none, since it ends once the file's start has moved.
- **Not chosen.** Letting the trim drop the lease, which would change what a stored command does, and would give up the snapshot's records even if a disk came back.
- **Cost.** A pass over the file's snapshots for each alarm that is shown. The trim itself still exits 0 and prints the unchanged start, as it does wherever it can drop nothing.
- **Tests.** `the_alarm_of_a_lost_lease_names_the_snapshots_that_keep_it` and `the_alarms_for_a_purged_files_missing_chunks_name_the_snapshot_that_keeps_them` fail without the fix.
