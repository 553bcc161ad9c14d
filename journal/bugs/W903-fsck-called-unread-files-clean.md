# W903: `fsck` called files clean that it had found damaged, or couldn't read

## How it showed

A file with a frame that was rotten in all three replicas was renamed while `fsck` read it, and the command printed "Clean" and exited 0. With all three of a file's servers just killed, it printed "Clean: 1 files, 0 chunks".

## Cause

`fsck` located each file by its path, both before reading it and to confirm a fault, and took a missing path for a removed file. And `Client::locate` gave an open chunk the length 0 when its primary didn't answer, which `fsck` took for an empty chunk.

## Fix

`fsck` first lists the files' ids, and then locates each by its id. A rename can hide a file from a walk of the directories, so the coordinator lists a tree's files in order of id (`ListFiles`), which no rename changes.
A `Location` says when its length isn't known, and `fsck` reports such a chunk as a problem unless its primary answers or its lease is sealed within 3 s. It then reads the chunks that the lease turns out to have, which it used to skip after a seal.
The counts leave out a faulty file that was removed meanwhile.

## Test

    cargo test -p tallyfs --test e2e reassurances::fsck
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes fsck_clean

## Cost

The listing of any directory passes over all the cluster's files, a page at a time, and the command holds every file's path in memory. It may wait 3 s for a lease, where it waited half a second. The time was not measured. `ListFiles` is a new request.

## Review

An independent review found two ways in which `fsck` could still say "Clean", both by reading. Each has a test of the deciding code, and neither was reproduced with real processes.

- The first fix walked the directories twice, and a file that was renamed out of the way of both walks went unchecked. The listing by id replaces the walks.
- A lease whose servers stopped during the check is listed again only as far as its first unrecorded chunk. If that chunk had been read and was clean, the faults of the later chunks were dropped as though those had been trimmed.

The tests are:

    cargo test -p tallyfs-coordinator --test catalog renames_between_the_pages
    cargo test -p tallyfs --bin tallyfs fsck

A second independent review read the coordinator's side of `ListFiles` and the second look at a faulty lease (b90be97), and found no fault. It ran nothing.
