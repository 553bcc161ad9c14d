# L803: a disk on a bare mount point was used if its server had a new address

- **Found by** an independent test of the fixes to restores and drains.
- **How it showed.** A server restarted at a new address without one of its two mounts. The disk that it made on the bare mount point took about 44 replicas, which the mount would have hidden.
- **Cause.** L782's fix looked only at the disks that the address had had.
- **Fix.** It also looks at the disks of the servers that the registering ones come from.
- **Cost.** None beyond L782's.
- **Test.** `a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_too`.

## What is left

The unmounted disk stays listed under the old address, which shows as down, so no alarm calls it unmounted.
A server at a new address with none of its disks mounted can't be told from a new server.
Level 0's frozen format has no mount points, so there the new disk counts as a replacement, and is used with no alarm.
