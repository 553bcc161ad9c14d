# H788: a lease that was granted while `backup` waited could be called lost

- **Found by** an independent test of the operator's tools.
- **How it showed.** By reading. Such a lease lacked [H380](H380-an-empty-lease-called-lost.md)'s flag, so if it stayed empty and its servers were retired, a restore left it unsealed.
- **Cause.** The leases to ask were listed before a wait that a failover can make long.
- **Fix.** A second round, of at most a second, asks those that were granted during the first.
- **Not chosen.** Flagging them unasked would hide the loss of records that they took before the backup's time.
- **Cost.** A backup can take a second longer.
- **Test.** `a_backup_asks_the_leases_that_are_granted_while_it_waits`.

## What is left

A lease that is granted during the second round isn't asked, since a busy cluster would never run out of new ones.
