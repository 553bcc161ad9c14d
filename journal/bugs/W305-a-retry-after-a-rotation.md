# W305: A numbered batch's retry was stored again after a rotation

## How it showed

An independent test that followed the manual found it. The old file and the new one each had a copy.

## Cause

Batches were remembered by file, and the gateway looks the path up for each request.

## Fix

From level 2, a batch's first claim also has an alias, which is a hash of the batch and its path. A claim with the same alias for another file is sent to the first. The log orders the claims, so a retry that races its first attempt is recognised too.

## Cost

The catalog keeps one more hash for each batch, and an index of them. A retry is still appended anew if the old file has been removed, or is beyond the token's rights.

## Test

`test_a_numbered_batchs_retry_follows_its_file` in `testing/interop/test_rotated_files.py`.
