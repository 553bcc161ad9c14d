# X730: A dead disk's separate log kept its records

- **Found by** a reading of the journal.
- **How it showed.** After a disk died or was replaced, its log stayed on the SSD for good, with records that were later purged.
- **Cause.** Only a disk's own store removed anything from its log.
- **Fix.** Every 30 s a server asks the leader about each log whose disk it lacks, or whose disk has failed. It removes the log if the disk is destroyed, and no row, lease or seal can need it (`Catalog::is_unneeded`). The server can't decide that alone: the disk may only be unmounted, and servers may share the directory.
- **Cost.** One new request, at level 2. A failed disk whose log is gone stays failed until its server restarts.
- **What stays.** The log is kept while it could reopen a seal that lacked a disk, since it may have the last copy of acknowledged records. Its `quarantine/` is an operator's to empty.
- **Test.** The stories `orphaned_logs`.
