# H6: Small records in the log of a spinning disk are slow to read and to repair (open)

## How it showed

A file of 1 KiB records that shares a disk with a busier file lies in the log as a thousand extents for each MiB, and each costs a seek. On the lab's modelled disks, `cat` failed with no bytes, and
13.5 MiB were still under-replicated after two minutes. In the simulator, a last copy on a disk that read 250 kB/s wasn't copied in 30 minutes.

## Cause

A copy gave a read of 1 MiB a fixed 3 s, and a reader gave it 10 s. Each then asked again, while the disk went on with the read that had been given up on.

## Fix

Copies keep their progress ([H2](bug-H02-repair-loop-on-spinning-disks.md)). A reader waits for a read for as long as the server answers pings on the same connection, up to 30 times its timeout.
A server that is silent is left as soon as before, and other replicas are still asked meanwhile.

## Test

    cargo test --workspace --test slow_sources

## Cost

A read that is slow sends a ping every 5 s. A reader whose replicas all answer pings but no reads fails after five minutes, where it failed after 10 s.

## What is left

The seeks are still there, so such chunks are read and repaired slowly until the log is drained. Removing them means writing a replica's short extents to its file from the cache, which was not attempted.

**Both of the lab's scenarios still fail.** `repair-of-small-records-spinning` repairs every chunk, but in 70 s against a limit of 60. In `scans-of-small-records-spinning` the readers get no bytes in their 30 s.

## Review

An independent review added a test of what is left, which is marked as expected to fail. Reading 64 records of 1 kB that lie between a busier replica's records takes 61 reads of the disk, where the test allows 16.

    cargo test --workspace --test store small_records_beside

The review also asked whether the longer wait lets a hung disk hold up a reader. It does not: with two of a chunk's three disks hung and their servers answering pings, a reader has all of its records within 2 s
(`a_reader_does_not_wait_for_hung_disks…`). The lab's scenarios were not run again.
