# H86: A slow disk lengthened other servers' maintenance windows

## How it showed

It was found in a review of [H51](H51-a-slow-disk-held-up-expiry.md). A disk took half a second for each call, and 3,000 of its chunks expired. Another server's maintenance window of 10 s then lasted 121 s, and repair would have waited that long for it.

## Cause

H51's fix limits the wait for a disk to 20 s for each log entry, but one cycle of expiry may have hundreds of entries. Windows were ended only between cycles.

## Fix

Windows are also ended while a cycle is under way (`repair/expiry.rs`).

## Test

    cargo test --workspace --test slow_sources a_slow_disk_does_not_lengthen

It has 300 chunks, and 40 in each entry. Without the fix, its window lasts 161 s.

## Cost

None.

## Other files' retention

Other files' retention and the trash still waited 20 s for each such entry. Now a disk that has let one discard time out is sent no more until it answers that one, and its audit finds what it should have deleted.
So they wait 20 s once, and not for each entry. `a_slow_disk_does_not_hold_up_another_files_retention` failed before that.

## Review

An independent review read the fix and ran its test, and found no fault. A proposal that is dropped when a cycle ends names its window, and is made again in the next cycle.
