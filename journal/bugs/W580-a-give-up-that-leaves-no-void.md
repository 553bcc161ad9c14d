# W580: Readers passed a given-up last frame in silence if it left no void

## How it showed

A review of loosened tests made a story demand `Lost` of a plain reader, and the reader gave no error. With an acknowledged record in that place, it is a wrong answer.
A lease's last frame had a bad sector in the log of each of its three disks, and no heartbeat had reported its commit. After a power cut, the operator ran `repair give-up`. A reader then got the earlier records and a clean end.
It has been shown only in the simulator.

## Cause

The coordinator records a `GivenUp` amendment, and the chunk is sealed just before the frame, with no void. A reader stopped at such an amendment only if it found a void there, or if there was a `LostEnd` amendment too.

## Fix

`LeaseStream::lost_end` stops at every `GivenUp` offset that has no frame, and some split covers each one. `LostEnd` is still recorded, since it is part of a frozen format and older clients need it.

## Test

`a_reader_stops_at_a_last_frame_that_was_given_up_on_for_bad_sectors` was marked as expected to fail, and now passes.

## Cost

Readers also stop after a give-up at a lease's end where nothing was missing, as in H32 and H63, until they allow repeats or the place is trimmed. The cluster can't tell those cases from this one, which is why their seals wait.
