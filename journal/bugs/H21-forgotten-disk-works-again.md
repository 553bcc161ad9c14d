# H21: A forgotten disk that worked again was not taken back if its server had another

## How it showed

A hung disk was forgotten with `--disk`, and then recovered with a chunk's last copy. Twenty minutes later the chunk was still unreadable.

## Cause

Only a registration takes a disk back, and a server that still had another disk was never asked to register again.

## Fix

When a heartbeat reports a forgotten disk as working, the leader commits a registration that adds that disk to those that the server has. The process is the same, so its leases go on.

A server's own registration names all of its open disks, and so used to take back those that were still hung. It now also says which are failed, and the leader leaves those out if they have been forgotten.

## Test

    cargo test --workspace --test operators forgotten_disk

## Cost

Each heartbeat looks its disks up in the catalog. That was not measured. `Register` has one more field, in the wire format and in the coordinators' log.

## What is left

Nothing is known. A restart takes back a forgotten disk that opens and answers, even if it takes no writes. That is meant, since it may hold a last copy, and nothing else would reach it.

## Review

The first fix had the server register again, which also took back a second forgotten disk that was still hung. An independent review showed that with `a_forgotten_disk_that_is_still_hung_stays_forgotten…`,
and had the leader name the disks instead. The case of a server whose disks were all forgotten has a test beside that one. The case of a restart was only read.

A second independent review read how a heartbeat takes a disk back (934102d), and found no fault. It ran nothing.

A third independent review read the change to registration (9b7d9c74), and found no fault. It ran nothing new.
