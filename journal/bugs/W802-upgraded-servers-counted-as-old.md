# W802: servers that were upgraded after a restore still counted as old

- **Found by** an independent test of the fixes to restores and drains.
- **How it showed.** After a restore midway through an upgrade from 0.1.0, `accept-loss` asked for `upgrade finalize`, which went on calling the upgraded servers old until the leader restarted.
- **Cause.** The leader keeps each release under the process that has registered, and none can register during the alarm.
- **Fix.** The leader already asks each refused process for its release. That answer now replaces the one kept for its address, whether it is newer or older.
- **Cost.** None.
- **Test.** `test_servers_that_are_upgraded_after_a_restore_count_as_upgraded`.
