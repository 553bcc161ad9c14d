# W22: A frame that is hidden in a record is read once that record is given up on (open)

## How it showed

In the simulator, a writer appended a record whose payload was a frame, stamped for the place where it would land. The record's own header then rotted on all three disks before its lease was sealed.
After `repair give-up`, readers got the hidden frame as a record.

## Cause

Where a header is lost, the next frame is found by its header's checksum, and that has no secret in it.

## Test

    cargo test -p tallyfs-sim --test hidden_losses hidden_in_a_record    # expected to fail

## What is left

The writer could have appended those bytes anyway, but here it can also give them another writer's id. A fix needs a secret in each header's checksum, which is a new format of frames, or else must give up on the rest of the chunk, which
loses good records in the far likelier case. Neither was tried.
