# H21: A forgotten disk that worked again was not taken back if its server had another

## How it showed

A hung disk was forgotten with `--disk`, and then recovered with a chunk's last copy. Twenty minutes later the chunk was still unreadable.

## Cause

Only a registration takes a disk back, and a server that still had another disk was never asked to register again.

## Fix

The leader answers `NotRegistered` to a heartbeat that reports a forgotten disk as working. The server registers again as the same process, so its leases go on.

## Test

    cargo test --workspace --test operators forgotten_disk

## Cost

Each heartbeat looks its disks up in the catalog. That was not measured.

## What is left

A registration names all of a server's open disks. So if a second forgotten disk of that server is still failed, it is taken back too, and has to be forgotten again.
