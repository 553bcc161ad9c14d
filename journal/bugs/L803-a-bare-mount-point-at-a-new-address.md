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

## Outcome

A server at a new address with none of its disks mounted sends the same registration as a new server whose directory is on its root file system. We first took that to mean that no rule could drain only the first.
But the first has left a server behind that is down, and whose disk was mounted above that directory. From level 3 such a disk begins drained, with the usual alarm. A new server is mistaken for it only if it has a dead one's path without its mount, and the alarm prints the commands for that.
`a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_with_no_known_disk` has lost its mark. It now records the old server as down, and also demands that a new server beside a running one is used.

The disk is still used if its old address isn't recorded as down. That takes two heartbeats, and isn't done while most servers are silent.
Level 0's frozen format has no mount points, so there the new disk counts as a replacement, and is used with no alarm.
