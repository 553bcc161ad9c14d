# W12: `cat --at` gave a record that nobody appended

## How it showed

A payload held bytes that verified as another writer's frame, and `cat --at` with that offset printed them as a record.

## Cause

`read_at` fetched only the frame at the offset, and a frame's checksum has no secret.

## Fix

`read_at` always walks the chunk from its start. The load generator and the lab, which fetch only offsets that were acknowledged to them, keep the direct fetch under a hidden name, so their load is as it was.

## Test

`cargo test --workspace --test scripted hidden_in_a_payload`, and the probe `forged_record`.

## Cost

A fetch by offset reads half a chunk on average, which is 32 MiB by default, where it read one frame. It also fails if an earlier frame of the chunk is damaged on every replica. Time was not measured.

## Review

An independent review read the other places where a scan starts, which are a start at an offset and a look-back's bound. Each walks from a chunk's start or from a cursor's own position. It ran the test and the probe, which pass.
