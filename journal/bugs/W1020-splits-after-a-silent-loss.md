# W1020: A job of splits repeats a record after all three disks lose it

- **Found by** a review of the tests that were replaced when [readers came to keep only a position](../readers-keep-only-a-position.md). It was new in 0.4.0.
- **How it showed.** One split delivers a committed record. Two of its disks are then destroyed and the third returns as an old image, so the seal lacks the record, and no amendment says so. A later split gave the writer's resend with no error, where 0.3.0 stopped with `MayRepeat`. So did a cursor that had left the lease, and a bounded read that had left it at its commit mark.
- **Cause.** The search finds no copy and no hole, so the resend is live. Only somebody who knows how far the lease was read can notice the cut.

## Fix

Nobody forgets how far it has read a lease while that lease could still be cut in silence.

- A reader stays at the end of a provisional seal until it is final, or the catalog's mark is there. Its position then shows any cut.
- A bounded read keeps a position in each open lease that it leaves, and a split carries the marks of those below it. At a live resend, whose verdict has waited for those leases' seals, it checks them.

| Option | Outcome |
|---|---|
| Cursors list the marks of the provisional seals that they have passed | It lost. Every follower would have to ask the leader about each mark until it could drop it, and cursors would grow while seals wait |
| A reader that finds a cut tells the leader | It lost. A reader's mark has no tag, so any token that may read could record a loss |

The price is that a follower which has read a failed lease to its end waits for the final seal if the catalog's mark is behind. Under load it waited anyway, since the seal has frames beyond what it had read.

## Tests

The two marked tests in `scripted/lost_ends.rs` pass, and a third covers the bounded read. The scripted model cuts committed frames again.

## A cut that another hole hid

The scripted model then found a silent repeat. The marks were checked only at a live resend. This one also pointed into a trim, so its verdict was doubtful, and named only the trim, which was below all that the job had given.
The fault was there from the first fix, and a change of the seeds' draws showed it. Every doubtful delivery now checks the marks. `a_job_of_splits_notices_a_cut_though_the_resend_also_points_into_a_trim` failed before.

## A position after a pad

A position at the very start of a chunk showed no cut. A reader rests there after a pad, but also after a lease's short last chunk.
So the repeat remained if a reader had passed a pad, had taken nothing from the next chunk, and three disks lost that chunk's end before the primary had reported it.

A place now says that it follows a pad of an open lease. Such a reader looks at the chunk before whenever it asks for a layout there. It waits while a second seal could cut that chunk in silence, and stops if the pad is gone.
A lease's last chunk is padded only by a hand-over, after which its primary gives no mark, so no such place is at the end of a lease's range.

| Option | Outcome |
|---|---|
| Clear the place's `is_boundary`, which says nothing at a chunk's start | Chosen. No release has written such a cursor, and 0.3.0 reads one as the chunk's start |
| Add a field to the cursor | It lost. 0.3.0 would refuse those cursors during an upgrade |
| Rest before the pad | It lost. A trim of that chunk would stop a reader which had missed nothing, and a commit mark doesn't say where its pad is |

Two tests in `lost_ends.rs` failed before, and the model also runs with primaries that report full chunks late. A cursor that 0.3.0 saved at such a place can't show the cut.
With both fixes the model passed 177 seeds of splits, 17 of every reader, and 6 of every reader with late reports. The last two are too few to rule out a rare case.
