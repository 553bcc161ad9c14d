# L26: A sector of the log's last group that turns to zeros lost that group in silence

## How it showed

A store confirmed a commit group, and lost power before its segment had an index. One sector of that group then turned to zeros. The next start took the group for a torn write, and told a seal that it had never had those frames.
If the other two replicas are gone too, acknowledged records are lost with no alarm. Their bytes stay in that disk's quarantine until they expire.
One flipped bit is enough if it is the only bit that is set in its sector's part of the frames.

## Cause

Those are exactly the bytes that a power cut leaves if it comes during the group's write. This was what was left of [L2](L02-rot-in-the-last-group.md).

## Fix

No start can tell the two histories apart, so it no longer has to. Each group has 4,096 bytes of [parity](../../crates/store/README.md#the-log) after its frames, in the same write. If a group looks torn, a start tries each place within
its first bad frame as the beginning of the damage, and takes the one after which every frame verifies. It writes those blocks back, and reads the segment again. Keeping a frame that was never confirmed is always safe, so this is right in both histories,
and neither needs an operator. If the write fails, the replicas wait for the segment as they do for a bad sector, and each new reading tries it again.

The parity is a whole block because most drives lose 4,096 bytes at a time, and because groups of two blocks also close [H8](H08-bad-sector-with-no-data.md). It leaves the tables out. A writer can shape the parity of its own record, and so could
have made a table with the segment's salt out of one that covered them.

We rejected three other fixes, without building them:

- A second durable write before each acknowledgement doubles an append's syncs, and only turns the loss into an alarm. It too is defeated if that write and the group both turn to zeros.
- A mark that is written once the log is idle does nothing for a power cut under load, when an acknowledged group is always the last.
- A seal that waits whenever its only replica has cut a torn group would need an operator after an ordinary power cut and two lost disks.

The fix of [L33](L33-two-damages-in-the-last-group.md) has since made zeros tell damage from a torn write. Parity still turns that alarm into no loss at all.

## Test

    cargo test --workspace --test store parity::
    cargo test --workspace --test rotten_logs turns_to_zeros

## Cost

The disk format changes. Each group is exactly 4,096 bytes longer, with no further sync. So a lone append of 1 KiB writes 8 KiB to the log and not 4, and a group of 256 KiB grows by 1.6%. The zeros that short groups write ahead grow with them.
The drain copies no parity, but a read of neighbouring extents reads across it. Each appended byte is XORed once on each disk, which in a loop by itself took 0.04 s of CPU for each GB from the processor's cache, and 0.2 s from memory, on a busy machine. The whole system's speed wasn't measured.

## What is left

`tallyfs inspect` writes nothing, so it shows frames that wait to be rebuilt as missing.

## Review

An independent review wrote `log_crashes.rs`, which cuts the power at random while a store appends, extends, drains and compacts, with failed writes, a full disk, and one sector or block that turns to zeros or can't be read.
No confirmed frame was denied, and none came back with wrong bytes. By reading, a start tries up to 513 places in a torn frame, and only a 32-bit checksum rejects each. So about one in eight million tears of the
longest record would be rebuilt wrongly. That record was never acknowledged.

Parity did lengthen reads across neighbouring extents, so that a very slow disk passed for hung in an existing story. Such a read now covers only what the disk's last reads show that it can return in three quarters of the hang timeout. That costs a process one more read, since its first covers one extent.
