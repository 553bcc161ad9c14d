# W1020: A job of splits repeats a record after all three disks lose it

- **Found by** a review of the tests that were replaced when [readers came to keep only a position](../readers-keep-only-a-position.md). It is open, and new in 0.4.0.
- **How it shows.** One split delivers a committed record. Two of its disks are then destroyed and the third returns as an old image, so the seal lacks the record, and no amendment says so. A later split gives the writer's resend with no error, where 0.3.0 stopped with `MayRepeat`. So does a cursor that had already left the lease, as a follower's does once the seal is provisional.
- **Cause.** The search finds no copy and no hole, so the resend is live. Only a reader whose own position lies beyond the seal notices the cut.
- **A possible fix.** A split could carry the marks of the leases that were open when it was made, and fail if one was sealed below its mark.
- **Tests.** Two in `scripted/lost_ends.rs` are marked.
