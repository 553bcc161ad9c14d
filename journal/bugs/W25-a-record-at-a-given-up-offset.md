# W25: The simulator's checker took a void for a record

## How it showed

Of 10,000 new seeds from 5000000, at `18d9deb`, only seed 5005300 failed. The simulator's operator gave up on the frame at offset 435527. The checker then reported that the record at that offset "was never sent there".

## Cause

The checker was wrong, and no reader was given a record there. The failure's stack shows that it came from `check_contents`, which judges the frames on the disks at the end of a run. `read_from_disks` listed every frame but a pad
as a record, so it listed the void ([L1](L01-rot-taken-for-the-end.md)) as record 0 of writer 0. Every random run that ended with a void failed in this way, which shows how seldom one did.

## Fix

`read_from_disks` leaves voids out of a file's records, and requires each run of voids to begin at an offset where the simulator's operator gave up on a frame. A void in place of an acknowledged record still fails the run.
A new fault schedule, which loses a frame in flight on every disk that has it, now leaves a void in about one run in twenty.

## Test

```sh
cargo test --workspace --test hidden_losses do_not_take_a_void
```

It failed in the same place before the fix.

## Cost

None. No code that ships has changed.

## What is left

Nothing.

## Review

An independent review read the change and ran its story. The old checker did list every void as a record, and the new one still fails a void that no operator asked for. It did not run the first seed again.
