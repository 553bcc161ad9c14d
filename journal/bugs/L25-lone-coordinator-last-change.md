# L25: A lone coordinator dropped its last change after one flipped bit

## How it showed

After a `mkdir`, the only coordinator was killed, and a bit in its log's last block was flipped. It started without the directory, and logged nothing.

## Cause

Rot in the last block looks like a torn write, so the block was cut off. With several members the others bring it back (S18). A lone member has no others.

## Fix

A cluster's only voter writes each group twice, in one write and under one sync. A start uses whichever block is sound, anywhere in the log, and the other is written again. Only a group with no sound block counts as torn.
The first block is padded to the end of a 4 KiB sector, so that the loss of one sector never takes both.

## Test

```sh
cargo test --workspace --test simulated a_lone_member_keeps
```

One test rots each byte of the log in turn, and the other turns each 4 KiB of it to zeros.

## Cost

Each block of the log has one byte more. A lone coordinator's log takes twice the space, and at least 4 KiB for each group. Speed was not measured.

## What is left

A disk that loses a whole write after syncing it takes both blocks, which leaves the member as an old image would (S19).

## Review

The test fails with mirroring disabled. An independent review found a twin: a lone voter with a learner, as when one of two members has lost its disk, also commits alone, and didn't mirror.
It does now, and `a_lone_voter_keeps_its_last_command…` fails without that.

A second independent review read the mirroring of a lone voter's log (1417114), and found no fault. It ran nothing.

A third read the padding, and found no fault: a sector that holds one group's mirror and the next one's original takes one copy of each. Snapshots fall due by the size of the entries and not of the padding,
so a lone coordinator that has a large catalog and commits one change at a time can have about a gigabyte of log. That was worked out, and not measured.
