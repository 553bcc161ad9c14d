# H821: A coordinator panicked while its cluster was starting

- **Found by** the lab's `one-slow-small-records`, once, on a busy machine. `Catalog::disk` was given a number that it lacked.
- **Cause.** `status` copied the catalog, and then locked the registry. A server that joined in between had disks that the copy lacked, and the alarm for absent disks looked those up.
- **The search.** We read each indexing look-up of the catalog, and each place where the leader copies it. Disks are never removed, so only a number that is newer than the copy can fail.
  Two more sources had such numbers: the registry's late replicas, in `status` and in the listing of files, and the frames that seals wait for, in `status` and `repair status`.
  Repair takes its targets through a table that is no newer than its copy. Look-ups of servers, files, leases and chunks by an outside id return an `Option`, or follow a check of the same copy.
- **Fix.** `status` and the listing of files lock the registry before they let go of the catalog. `Catalog::holder` gives no address for a disk that its copy lacks. The alarm for absent disks takes them from the catalog.
- **Cost.** Those two requests hold the catalog's read lock while they wait for the registry's, as `Locate` does.
- **Tests.** The two in `service/alarms.rs` give the alarms a registry that is newer than the catalog. Each panicked in `Catalog::disk` without its fix.
  The race needs two threads, so the simulator can't show it, and the order of the locks has no test. It hasn't been reproduced with real processes.
