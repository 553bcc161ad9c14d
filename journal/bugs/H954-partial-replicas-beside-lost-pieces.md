# H954: Partial replicas kept a degraded cluster from rebuilding its pieces

- **Found by** an independent test of the fix of [H901](H901-a-moment-without-a-coding-rule.md).
- **How it showed.** Disks were 66% full, coding was off for 25 s, and two of 13 servers died before it was on again. The disks stayed at 84%, and 580 of 649 chunks never regained their pieces.
- **Cause.** Replicas were dropped only beside nine good pieces, and rebuilding a piece needed the room that those replicas had taken.
- **Fix.** If such a chunk's piece finds no room, one job rebuilds its missing pieces, verifies all nine and frees the replicas (S24). Like any coding, it frees more than it takes, so it may use the space that is kept for appends.
- **Not chosen.** Letting single pieces use that space would spend it on every such chunk before any replica was freed.
- **Cost.** Each such chunk's pieces are read twice. If nine pieces can't be placed with at most three in a rack, the chunk goes on towards three replicas, as before.
- **Test.** `partial_replicas_are_freed_though_their_chunks_lack_pieces_and_there_is_no_room_for_copies` fails without the fix.
