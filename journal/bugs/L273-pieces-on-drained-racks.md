# L273: Pieces still landed on drained racks if the chunk lacked one replica

- **Found by** an independent test of the fix for L203.
- **How it showed.** One of a chunk's three disks was replaced while it was being coded onto racks that had just been called drained. Six pieces were listed there, the two good replicas were dropped, and retiring the racks lost the chunk.
- **Cause.** A chunk that lacked any holder took parts on draining disks, and those then displaced the sound ones. A replica or a piece that replaces another, and a return to replicas, could do the same.
- **Fix.** A draining disk gains a part of a finalized chunk only if the servers that are heard from have no replica of it and under six pieces. At every level, the leader also gives up a conversion to pieces if one of its targets is draining. Below level 2 that leaves a window of one log entry.
- **A wrong try.** Counting silent holders too kept a restored catalog from taking back replicas on draining disks, so those drains stalled.
- **Cost.** The refused job is done again elsewhere.
- **Test.** `a_chunk_that_is_short_but_readable_gains_nothing_on_a_drained_disk`.
