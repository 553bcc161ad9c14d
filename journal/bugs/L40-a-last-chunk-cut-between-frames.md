# L40: A lease's last chunk that was cut between two frames was sealed short in silence

## How it showed

In the simulator, two of an unsealed lease's disks were lost. On the third, the drained file of the lease's last chunk was shortened to a frame's end. A reader got 25 of 26 acknowledged records, and no error.
The same happened to a file that was cut after it had taken a seal's version, while that seal wasn't final.

A search for other places that trusted a length or an absence found four, and each was shown by a test. A replica's file that had gone counted as a replica that had never existed. A copy's file could be cut in the same way.
A sealed replica whose file was cut lost the frames that the log still had. And a closed segment that had gone took the ends of its replicas with it.

## Cause

What was left verified, and nothing else on the disk said that there had been more. The fix of [L32](L32-a-replica-cut-between-frames.md) takes a later chunk as proof of that, and here there is none.

## Fix

The disk records each replica's length in the name of an empty file, in the new directory `lengths/` ([the format](../../crates/store/README.md#recorded-lengths)). A record rises soon after a segment closes, before a drained extent leaves the log or its index, before a drained file gets a whole replica's name, and when a replica
takes a seal or is copied in. It falls, durably, before a replica is cut, replaced or removed.

A start gives a replica at least its recorded length, and makes an empty file for one that has none. The bytes that neither the file nor the log has are a gap, which reads as zeros. So no message changed, and the rest is what rot already gets: the replica is listed as damaged,
its copy remembers the bad frame, and a seal takes the frames from another disk, or waits with an alarm that names `repair give-up`.

The length isn't in the replica's own name, since that would be gone with the file. It isn't in a file's contents, since a full disk has no block for those.

## Test

    cargo test --workspace --test hidden_losses last_chunk_that_is_cut
    cargo test --workspace --test store lengths::

Both stories, and the five tests of a cut or a missing file, failed before the fix.

## Cost

Each replica takes a second inode, and a start lists a second directory. Closing a segment and freeing one each take a rename for each replica that has grown, and one more sync of a directory. No append waits for those.
At first every index waited for them, which left more segments to be read after a power cut, and `a_slow_disk_reads_each_open_chunk_once…` failed.
Taking a seal, removing a replica, and copying in a chunk that isn't full each take one more sync of a directory, which concurrent ones share. None of this was timed.

A replica's file that an operator deletes by hand comes back as a damaged replica at the next start, until repair replaces or removes it.

## What is left

A length is recorded within a second of a full chunk's copy, or of its segment's closing, which comes within a minute of an append or 3 s after the last. A disk that loses bytes before then, or loses a record together with
its bytes, has gone back to an earlier state of its own, and counts as an old image ([L29](L29-a-seal-from-one-old-image.md)).

## Review

An independent review found a record that was too high ([H46](H46-a-chunk-after-a-hidden-tear.md)), one that outlived its replica ([W39](W39-a-record-outlives-its-replica.md)), and a disk out of inodes that took no seal ([H47](H47-no-inode-for-a-length.md)).
The store's random crashes, which mix seals, copies, removals, failed syncs and full disks, now also require that no start finds a replica shorter than its record. The lab's two power cuts on ext4, `sick-disks` and `rot-in-open-chunks` passed at a quarter of their rates.
The mutant `skip-copy-name-sync` was no longer caught, since its test needed luck in a power cut. It now has a test that needs none.

It timed one start each way with 200,000 replicas on ext4, with cold inodes, in a development build on a very busy machine. That took 2.7 s and 121 MiB without the records, and 6.1 s and 140 MiB with them. Deleting 10,000 replicas, 100 at a time, took 4.7 s.

A second review showed and fixed two cases that the first had only read: a `lengths/` directory that is deleted ([H69](H69-a-deleted-directory-of-lengths.md)), and a start with no inode for a file that has gone ([H70](H70-no-inode-for-a-missing-file.md)).

A third found that a segment was freed though its lengths had failed to be recorded ([L77](L77-a-segment-freed-before-its-lengths.md)).
