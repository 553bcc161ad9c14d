# BW11: A topic that was made again after a restore reused the lost one's offsets

**Found by** an independent reading of the journal.

**How it showed.** In a story, a topic was made after the backup, and again after the restore. A consumer at offset 2 of the lost one skipped the new one's first two records, with no error.

**Cause.** The record of the name's used offsets was lost too.

**Fix.** From level 2, a file that is made after a loss begins at no less than 10¹² for each 1,000 skipped log entries, of which there are over a million. That follows from the file's id, so a second restore gives it the same offsets.
So does a file that is moved to a name after a loss, alone or with its directory. Other files are left alone, since the lost history may have served them from 0.

**What is left.** A name that had had over 1,000 files. Also a file that no Kafka client had looked up by the time of the backup, and that the lost history replaced before one did: the restore puts it back at its successor's offsets.
Moving every such file up would instead make the consumers of those that weren't replaced read them again.

**Cost.** After a restore, new topics begin at offsets of about 10¹⁵. A fetch from 0 still gives the first record.

**Test.** `a_topic_that_is_made_again_after_a_restore_reuses_no_offset_of_the_lost_one`.

## The outcome

It is fixed at level 3. Every name's first range after a loss begins above its used offsets plus the allowance, and its old consumers are stopped. Only a name with over 1,000 files since the backup can still reuse an offset. See [the journal](../topics-that-end.md).
