# H210: A seal waited for a frame that an unlisted copy had

## How it showed

One seed of 3,200 ended with a reader still waiting. A live replica had sealed a lease alone, and its disk was then wiped. The leader had the chunk copied to a fourth server,
which made the copy, but the reply was lost in a partition. A bad sector then took the last frame from the only one of the lease's own disks that still had it.
The alarm asked an operator to give up on a frame that the fourth server had whole.

## Cause

Finalizing a seal asks only the holders, the lease's disks and the listed copies. Audits leave provisional chunks alone, so nothing ever asked the fourth server again.
The new rules for sealing had no part in it.

## Fix

The leader remembers the target of each copy whose outcome it didn't learn. If no holder confirms the chunk, it asks those disks to adopt it too.
A new leader lacks that list, so audits also note each unlisted replica that has a provisional chunk's version, and those disks are asked in the same way. Audits still change no provisional row.
That costs the leader a few bytes for each such replica, and no format changed.

The tests are `a_copy_whose_reply_was_lost_saves_a_sealed_chunk_that_has_lost_its_holder` and `a_copy_whose_reply_was_lost_saves_its_chunk_under_the_next_leader_too`.
The second one's first form also met [H861](H861-a-lease-that-nobody-took-up-is-called-lost.md).
