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

## What is left

This comes from reading the code, and has no test. A position at the very start of a chunk shows no cut. A reader rests there after a pad, but also after a lease's short last chunk, and saved cursors don't say which.
So the repeat remains if a reader had passed a pad, had taken nothing from the next chunk, and three disks lose that chunk's end before the primary has reported it. A flag in the position would close it.
