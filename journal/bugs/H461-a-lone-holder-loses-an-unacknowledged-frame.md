# H461: A seal's only holder lost a frame that was never acknowledged

- **Found by** a reading of the journal.
- **How it showed.** A primary sealed a lease alone, with a last frame that the others never got. A bad sector, rot, a lost log device or the death of its disk then took that frame. Readers stopped until an operator ran `repair give-up` or `server forget`.
- **Cause.** The second seal waited for any frame that a disk had once had, though the primary's final commit mark showed that this one was never acknowledged.
- **Fix.** If the walk through the frames stops at or beyond a final commit mark, the chunk is sealed again there. That happens at once if every disk has answered and the frame is rotten or missing, and otherwise after 15 s. The other two disks needn't be up. A holder whose disk has died now counts as away, as [one whose server has died](H180-a-server-that-boots-and-dies.md) did.
- **A failed attempt.** Counting the holder as away changed nothing. A damaged holder makes each round try a merging copy, and the failure of that ended the round before any second seal.
- **Cost.** A reader that had already read the frame is told of the cut, as after any second seal. Its writer sends the record again.
- **Test.** The stories `lone_holders`, `a_primary_that_loses_a_frame_beyond_its_last_commit_mark_needs_no_operator` and `a_dead_disk_that_is_the_only_holder_needs_no_operator…`.

## Where waiting is right

If the primary didn't answer the fence, as when all three servers stop, its last commit mark is unknown. Take two histories in which one disk can't read a frame, and the other two deny having it.
In the first, the frame reached only that disk. In the second, it was acknowledged after the last heartbeat, and the other two have returned on images from a second earlier. Every node holds the same bytes in both.
The second has only two losses, since the sector may read again, so promise 2 forbids ending the chunk there. The seal therefore waits in both, and the alarm prints the `repair give-up` that ends the wait. Below level 2, no seal records that its mark is final, so it waits too.

Rot can't pass, so since [H1451](H1451-one-damaged-disk-held-up-a-seal.md) a rotten last frame no longer waits.
