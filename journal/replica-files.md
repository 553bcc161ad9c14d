# One plain file for each replica

## The problem

A server holds 35,000 replicas, must serve within 5 s of starting, and must never vouch for a byte that a power cut
could take. A version has to change in one step, and an operator should be able to check a replica with no cluster.

## The choice

A replica is a file that holds its frames and nothing else. Its handle and version are its name
([the format](../docs/reference/chunk-format.md)). Taking a version is a rename, start-up is one directory listing, and `cmp`
compares two replicas.

Two others were thought through and not built. A header in the file would make start-up open 35,000 files, and make a
version change an overwrite in place. A separate index is a second truth, to be kept in step across crashes.

The price is that a file doesn't say how long it should be. One that loses whole frames from its end still verifies,
and only the coordinator's summary shows it up. Nor is "damaged" written down: a restart forgets it, until a reader or a
scrub finds it again.

The first write path was the plain one on purpose: a buffered write and an `fdatasync` for each replica, with whatever
queued during one sync going in the next. The figures below are its. [write-path.md](write-path.md) measures others against it.

## Figures

`cargo run --release -p tallyfs-store --example measure -- DIR`, twice, on ext4 on the virtual disk of a 32-core VM that
had other work to do. Each replica has one append under way at a time.

| | |
|---|---|
| Open with 35,000 replicas (empty files, inodes cached) | 81 to 88 ms, 4.3 MiB |
| Idle | 0.2 ms of CPU a second |
| 4 KiB appends to one replica | 0.5 ms each |
| 4 KiB appends to 64 replicas | 3.6 to 3.9 ms each: about 17,000 syncs a second |
| 128 KiB appends to 64 replicas | 1,170 to 1,320 MB/s |
| 1 MiB appends to 16 replicas | 1,390 to 1,480 MB/s |
| Cached reads of 1 MiB, 16 at a time | 14.6 to 17.0 GB/s |
| of 4 MiB | 4.4 and 17.1 GB/s; the gap is unexplained |
| of 64 KiB | 1.7 GB/s |

Start-up with a cold cache wasn't measured. It reads every inode, for the lengths. Small reads probably pay for their
trip to a disk thread, which trying `RWF_NOWAIT` first would save; that is untried.

## What a failed sync means

Linux marks the pages clean, so they read back, and a second sync succeeds without writing them.

- In the process that saw it fail, the replica's length stays at its last good sync, and nothing counts past that.
- A later process can't know that it happened. So for a file that it didn't write, a sync is never the evidence. It
  syncs, evicts, and then believes what it reads.
- A read that fails is an error, never a short replica. A replica that says "shorter" can shorten a seal (S10).

The first version listed a replica as damaged for good after one failed read. On review, that let a disk that was away
for a moment condemn every replica that was asked for meanwhile. Now each is tried once more after the disk has passed
a probe.

## Can the crash test fail?

`store/tests/store/crashes.rs` appends, seals, copies, examines and deletes all at once on the simulated disk, with
failing writes and syncs, and crashes or cuts the power at any await. It passed on its first run, which proves
little. So fifteen bugs were planted by hand, one at a time:

| Planted | First seed to catch it |
|---|---|
| An append skips its sync, or the directory's | 0, 3 |
| Appends go on after a failed one | 52 |
| A directory sync that is already under way counts | 0 |
| Examining skips its sync, or its eviction | 0, 42 |
| A seal skips the sync after its cut, the directory's, or waiting for queued appends | 8, 14, 0 |
| A copy skips its sync, or the directory's | 1, 11 |
| Start-up doesn't sync the replicas' directory, or the identity's | 142, 46 |
| Two changes to one replica may overlap | 3 |
| A seal stops when its caller stops waiting | none in 2,000 |

The last leaves the table with a name that the file no longer has, which a restart mends before the check looks. The test
now also requires that no replica is ever unreadable, and catches it.

## Recorded lengths, as of 0.2.0

A file system's repair may cut a file between two frames, or remove it, and what is left would verify. So each replica's length is also in the name of an empty file under `lengths/`.

- The record is never more than the replica durably has. It is lowered and synced before the replica is cut, replaced by a shorter one or removed.
- It is raised and synced before a drained extent leaves the log or its index, before a drained file loses `.partial`, and before a seal's version or a copy is confirmed. It is also raised within a second after a segment closes or a full chunk is copied in.
- Frames in a segment that can't be read whole aren't recorded until a seal keeps them, since they may prove to follow a torn write.
- A disk that has no inode for a record still takes the seal or the copy. It counts as full until it has made every record. Meanwhile it frees its log only if no unsealed replica has been drained to its end without a record.
- After any other failure to record a length, the log keeps its segments until a retry succeeds. The disk counts as failed meanwhile, unless the process only lacks memory or descriptors.
- If the directory is removed under a running server, the disk fails until its probe has made a new one, and every length is then recorded again.
- A start gives each replica at least its recorded length, and creates an empty `.partial` file for one that has no file, or links the record there if the disk has no inode. Bytes that are in neither the file nor the log read as zeros, and the replica is listed as damaged.

A server holds its directory open, and reaches every file through that descriptor, by way of `/proc/self/fd`. So it never writes to a disk that is mounted there later. Once the
directory's path leads somewhere else, the disk counts as failed until the server is restarted or the directory is back.
