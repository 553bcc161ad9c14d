# Full disks, staggered boots, and swapping a disk

An independent check of `444491b` found three faults in how repair treats space. Each now has a story in `testing/sim/tests/stories/space.rs`. The options that lost were weighed on paper, and none was built.

## Full disks were never rebalanced

Three full servers were joined by three empty ones, and nothing moved. The mean utilisation was taken over the disks that accept copies, so it was zero. It now covers every disk that is up and in service.

That passed the first story, and still moved nothing on real processes. A full server also leaves the placement rings, and rebalancing took only chunks with a replica on one of the new server's partners there.
As a last resort, a chunk whose holders are all full may now go to any underfilled disk. The story passes without that, perhaps because a full store frees a little of its log, so a test in `copyset_tests.rs` keeps the disks full.

## Repair took the space that appends need

Twelve servers were 75% full and lost one of four racks. Repair filled the rest in 5 s, and appends were refused, since copies and leases stopped at the same threshold.

**Chosen:** routine copies stop a tenth of a disk earlier. The tenth is of what Tallyfs holds plus what is free. A tenth of the whole file system would have stopped all repair on a shared disk that other programs had filled to 90%.
Free space comes from heartbeats, and repair can write a small disk's tenth between two of them, so the manager also counts what it has started and lately finished.

**The price:** in a cluster that is over about 90% full, a chunk stays at two replicas, and a drain waits. `status` says so. A last copy may still use the tenth, since it can't be made later.

**Later, the price was cut to the case that needs it** (BP1). The tenth protects appends from a repair that would fill the disks and still not end. So each scan now adds up the copies that are due, and if they all fit above the reserve, they may use the tenth.
Comparing that sum with the cluster's free space would be wrong, since a server can't take a chunk that it already has: in the story, the two holders have all the room. So each server counts for the lesser of its room and the part of the backlog that it lacks.
That is exact for a few servers, and can only be too hopeful where some servers share the same few chunks. The reserve then still stops the copies.
Fifty chunks now go into room for 56, where repair used to stop. With room for 40, it stops at the tenth as before, and appends go on.

## A staggered boot copied nearly everything

24 servers came back over 90 s, and 701 of 763 MiB were copied, since a last copy gets no grace period.

| Option | Outcome |
|---|---|
| A grace period for every last copy | It would delay the one repair that can't wait, after every double failure |
| No copies for five minutes after an election | Elections are common, and chunkservers can lose power while the coordinators don't |
| Wait while servers keep returning, after more than half were down | Chosen. It ends 30 s after the count last reached a new high, so a server that flaps can't prolong it |

**The price:** if two of a chunk's servers never come back from a power cut, its last copy waits for the rest of the boot and 30 s more, and at most for the grace period. Chunks that were open at the cut are still copied when they are sealed.

## Taking in a disk without a restart

A store reaches its directory through a descriptor, which the runtime finds by the directory's path. A new store at the same path would therefore have opened the old disk.

| Option | Outcome |
|---|---|
| Drop the old store first | A hung disk's calls never end. One that resumed after the hold had gone would write to the new disk |
| Restart the server within its process | It would end the leases of all the other disks, which is what the feature is meant to avoid |
| Keep the old store, and open the new one by another spelling of the path | Chosen. The old store can never reach the new disk |

**The price:** the old file system can only be detached lazily, its store's memory is kept until the next restart, and the new store's log lines show its directory with `/..` in front.
Only an empty directory on the same mount point is taken, so a bare mount point is never formatted. The simulator has no held directories, so this is tested only on real processes.
