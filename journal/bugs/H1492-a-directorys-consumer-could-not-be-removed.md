# H1492: `consumer rm` refused some consumers of directories

**Found by** an independent test of the directories' ledger.

**How it showed.** A consumer that last ran before the upgrade was finalized got "has no consumer". One whose directory had been removed got "no such file or directory", and still counted against its token's quota on names.

**Cause.** The first has no record for the whole set until it runs again. The second was looked up by a path that had gone.

**Fix, and its cost.** `rm` also goes ahead if a file has the consumer, or if the missing path has one. A removed directory's consumer still stays until it is removed, since it must report what it hadn't finished, and `consumer list` has no row for it.

**Test.** `a_consumer_can_be_removed_after_its_directory_or_if_it_last_ran_before_the_upgrade`.
