# H461: A seal's only holder loses a frame that was never acknowledged (open)

- **Found by** a reading of the journal.
- **How it shows.** A primary seals a lease alone, with a last frame that the others never got. A bad sector or a lost log device then takes that frame. Readers stop until an operator runs the `repair give-up` that the alarm prints.
- **Cause.** A chunk is sealed again only once it has no holder, and a holder that can't give a frame stays one.
- **Where waiting is right.** If the primary didn't answer the fence, its last commit mark is unknown. The frame may then have been acknowledged, and be missing from the other two disks because they are fresh images. The sector may also read again.
- **Where it isn't.** If the primary did answer, its commit mark is final, and the other two could seal again, as they do [when it dies](H180-a-server-that-boots-and-dies.md).
- **What was tried.** `away_disk` took such a holder for one that is away. The story of the bad sector still ended unhealthy, for a reason that wasn't traced, so the change wasn't kept.
- **Test.** `a_primary_that_loses_a_frame_beyond_its_last_commit_mark_needs_no_operator`, which is expected to fail.
