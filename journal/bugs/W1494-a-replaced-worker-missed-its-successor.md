# W1494: Below level 4, a replaced consumer goes on if its last file has gone

**Found by** an independent test of the directories' ledger.

**How it showed.** A follower had finished a file, which was then removed. A new process took the name over, and the old one kept running. It then took the next file and committed its batch. Whichever opens a file last fences the other, as in [W1382](W1382-a-replaced-consumer-took-its-name-back.md). No record is skipped.

**Cause.** Below level 4 a worker learns of a successor only from the file that it last opened, and the successor doesn't open one that is removed, or rotated out and idle.

**The fix to try.** Level 4 has one epoch for the whole set. Before that, a worker could check every file that it has open, at a call for each, but an empty directory would still have nothing to check.

**Test.** `a_replaced_worker_stops_though_its_last_file_has_gone_before_the_upgrade_is_finalized` is expected to fail.
