# L803: a disk on a bare mount point was used if its server had a new address

- **Found by** an independent test of the fixes to restores and drains.
- **How it showed.** A server restarted at a new address without one of its two mounts. The disk that it made on the bare mount point took about 44 replicas, which the mount would have hidden.
- **Cause.** L782's fix looked only at the disks that the address had had.
- **Fix.** It also looks at the disks of the servers that the registering ones come from.
- **Cost.** None beyond L782's.
- **Test.** `a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_too`.

## Resuming the server, and the alarm

- **How it showed.** `server resume`, which ends every maintenance, also resumed the disk on the bare mount point. At a new address, no alarm called the real disk unmounted.
- **Cause.** The catalog didn't record why the disk was drained, or for which disk it stood in.
- **Fix.** It records that disk. Until that is forgotten or turns up, `status` names it, and `server resume` leaves the new disk drained and says so. `server resume --disk` still resumes it.
- **Cost.** At level 2, each disk takes one more byte in the catalog, and in a listing of servers.
- **Test.** `test_resuming_a_server_leaves_the_disk_on_a_bare_mount_point_drained`, at both addresses.

## What is left

A server at a new address with none of its disks mounted sends the same registration as a new server whose directory is on its root file system. So any rule that drained the first would drain the second, in plain use.
`a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_with_no_known_disk` is marked for it.
Level 0's frozen format has no mount points, so there the new disk counts as a replacement, and is used with no alarm.
