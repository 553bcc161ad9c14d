# H47: A disk that was out of inodes took no seal

## How it showed

An independent review of [L40](L40-a-last-chunk-cut-between-frames.md) used up a simulated disk's inodes. The disk then refused to seal a replica that it had whole.

## Cause

A seal began to need a new file, for the replica's recorded length. The probe of a full disk asks only for blocks, so the disk would also have gone from full to healthy and back at each health check.

## Fix

A seal or a copy goes on without its record if there is no room for one. The disk stays full until a health check has made every record, which a deletion allows. Records that only need a rename are raised first.

## Test

    cargo test --workspace --test store no_inode_for_a_record

It failed before the fix.

## Cost

Until the disk has an inode again, it wouldn't notice a cut in a replica that has no record.

## Review

An independent review read the change and ran its test. It found no fault, and ran no new attack.

A second review drained and sealed a replica on a disk with no inodes, with power cuts at 58 points ([H70](H70-no-inode-for-a-missing-file.md#review)), and found no fault. That replica had a record already, so for one that has none, only the test above has been run.
