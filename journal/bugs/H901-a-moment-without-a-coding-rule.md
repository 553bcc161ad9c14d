# H901: A moment without a coding rule filled the disks for good

- **Found by** an independent test of the operator's tools.
- **How it showed.** On disks that were 70% full, coding was off for 20 s. They stayed at 84%, and a dead server's pieces weren't rebuilt.
- **Cause.** A coded chunk that had one replica had to get all three before it could be coded again, and those replicas had used up the room.
- **Fix.** Unless its rule wants replicas, or it is down to six pieces, such a chunk has its pieces mended first. Once all nine are up, it is coded again in place, which reads them back, decodes them and frees the replicas (S24). That takes no room.
- **Cost.** Each such chunk's pieces are read twice. While a piece's holder is in its grace period, the replicas stay.
- **What is left.** Going back still gives many chunks one replica before any has three. So while coding stays off, it may for a time need up to 3.5 times the data's size, and not 3. This is by reading.
- **Test.** `the_replicas_of_a_moment_without_a_rule_are_freed_though_there_is_no_room_for_more` fails without the fix.
