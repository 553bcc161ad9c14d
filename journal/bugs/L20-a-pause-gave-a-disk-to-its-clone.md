# L20: A short pause gave a server's disk to its stale clone

## How it showed

A server with a copy of another's directory was refused, and kept trying. The original was paused for a second. The clone took over the disk's id, the original was refused from then on, and `status` said to empty the original's directory.

## Cause

The leader took one ping that was unanswered for 300 ms as proof that the disk had moved.

## Fix

A disk moves only once its server has missed its heartbeats, or has reported the disk failed or gone, or another process answers at that address. A process that was once shown to have a copy stays refused however long the original is away.
The alarm names both servers, and doesn't claim to know which has the original.

A clone that first starts while its original has been silent for over 3 s has the same bytes, and sends the same messages, as a disk that has moved. It has to be let in, and five reviews took that for the end of the matter.
But they assumed that everything is cloned, and the process isn't. The catalog now remembers which incarnation a disk was taken from. If that process comes back, it gets the disk again, and the clone is refused.

- The process first reads its identity file from the drive again, since a volume may really have been detached while it was paused.
- The leader calls it, so that a late copy of a dead process's request takes nothing.
- A heartbeat that lists another server's disk forces a registration. Without that, a clone that had other disks too ran on unnoticed.
- The catalog keeps the last 4,096 moves and 1,024 refused clones.

## Test

    cargo test --workspace --test stories cloned_disks

## Cost

A disk that moves to another address within 3 s of its server's last heartbeat waits out the rest of that time.

## What is left

An original that *restarts* while its clone has the disk wasn't a running disk, and nothing tells it from a copy. It is refused. So is any original before the cluster's upgrade is finalized.

The clone counts as one old image, and nothing more is lost. The original is refused before it takes any order, so its data stays intact, and the alarm names both servers for as long as it runs.
If the other two replicas are lost as well, readers get an error at the records that only the original has, and get those records once the clone is stopped and the original restarted. `an_original_that_is_refused_for_its_clone…` shows that.
If no commit mark had been reported for them, the lease has been sealed without them, and the original's records are kept and reported when it returns, as in [L29](L29-a-seal-from-one-old-image.md).

## Review

An independent review ran the case that only the leader remembered a refusal: after the coordinators restarted during the original's outage, the clone took the disk, and the original was refused.
The refusal is now an entry in the log, and the catalog keeps it until another process registers at the clone's address. That adds a command, and a field to the first part of a snapshot.
The test is `a_clone_that_has_been_refused_stays_refused_by_a_new_leader…`.

A second independent review read the log's record of refused clones (b90be97), and found no fault. It ran nothing.

A third independent review read the argument under "What is left", ran the test of the refused original, and saw no fix.

A fourth independent review read the argument again, and found no fix. The refusal is already an alarm. The records that only the original has now also raise the alert of [L29](L29-a-seal-from-one-old-image.md), once it has rejoined.

A fifth independent review found no fix either, since whatever a disk could hold to prove itself is in its clone too. The original's records now raise L29's alarm once it has rejoined, if their frames prove that they were committed.
