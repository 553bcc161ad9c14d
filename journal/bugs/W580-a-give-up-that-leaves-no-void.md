# W580: Readers pass a given-up last frame in silence if it leaves no void

This is open.

## How it showed

A review of loosened tests made a story demand `Lost` of a plain reader, and the reader gave no error. With an acknowledged record in that place, it is a wrong answer.
A lease's last frame had a bad sector in the log of each of its three disks, and no heartbeat had reported its commit. After a power cut, the operator ran `repair give-up`. A reader then got the earlier records and a clean end.
It has been shown only in the simulator.

## Cause

The coordinator records a `GivenUp` amendment, and the chunk is sealed just before the frame, with no void. A reader stops at such an amendment only if it finds a void there, or if there is a `LostEnd` amendment too.
By reading, `quarantine::give_up` writes no mark when the replica ends at the frame and was waiting only for its log. The seal then finds no hole to fill.

## Fixes left to try

None has been tried. `LeaseStream::lost_end` could stop at every `GivenUp` offset that has no frame, or the store could write a mark in that case too.
Either also stops readers after the give-ups of H32 and H63, where nothing may be missing, so their tests would need a change.

## Test

`a_reader_stops_at_a_last_frame_that_was_given_up_on_for_bad_sectors` is marked as expected to fail.
