# L23: Read-only disks were never copied from

## How it showed

A lease's three disks went read-only together. Twenty minutes later nothing had been copied, although they could be read, and the alarm advised forgetting them.

## Cause

A disk that takes no writes reports itself as failed. It can't adopt a seal, and a seal's chunk was copied only if some holder had adopted it, lacked it or was damaged.
A chunk that was already in the table got no priority unless one of its holders was up.

## Fix

Both kinds of chunk are now copied from a failed disk whose server is up. The target verifies every frame, so nothing rests on the source's health.
Such a disk may be dead and give nothing, so a chunk that waits for it holds up no repair of a lower priority.

## Test

    cargo test --workspace --test dead_disks read_only

## Cost

A chunk whose only holder within reach is a dead disk is tried again every 16 s, or every second or so if its seal is provisional. Each try counts as a failed copy.

## Review

An independent review ran this bug's test again. The test of a chunk that is already in the table passed with that half of the fix switched off, since its disks noticed their failure at different moments and a copy began in between.
The review added `a_sealed_chunk_is_copied_after_all_of_its_disks_are_known_to_be_read_only`, which passes with the fix and fails without it.
