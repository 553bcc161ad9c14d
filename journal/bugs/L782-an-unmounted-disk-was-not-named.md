# L782: a disk that didn't mount wasn't named, and its mount then hid last copies

- **Found by** an independent test of the operator's tools.
- **How it showed.** Three servers restarted, each without a disk whose mount point was writable and not in `/etc/fstab`. `status` stayed healthy while the root file systems filled. Mounting the disks then left about 40 chunks with no copy in reach.
- **Cause.** Alarms named only the directories that had failed. The disk that a server made on the bare mount point was used like any other, though the catalog knew the real one to be unmounted.
- **Fix.** `status` names each absent disk of a running server, at every level. At level 2 the new disk begins drained, so it gets no leases or copies, and it doesn't count as capacity for quotas.
- **Cost.** A server whose only disk is unmounted takes no leases until the mount, or `server resume --disk`.
- **Test.** `a_new_disk_begins_drained_only_on_a_bare_mount_point` and `test_status_names_a_disk_that_its_server_started_without`.

## What is left

Below level 2, or after `server resume --disk`, the new disk is used. The alarm and the guide say to drain it before the mount.
At level 0 the unmounted disk counts as replaced, not absent, so there is no alarm.
