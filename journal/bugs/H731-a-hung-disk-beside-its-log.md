# H731: A separate log hid a hung disk

- **Found by** a reading of the journal.
- **How it showed.** While its log took appends, a disk that hung kept its leases for 8 s, or for a minute if only a read was pending.
- **Cause.** The watchdog took any finished write for a sign of life, whichever device it went to. The ping also skipped its sync while there were appends.
- **Fix.** The log's writes are timed by themselves, and the ping syncs the disk whenever the log is elsewhere. So the disk's writes no longer hide a hung log either.
- **Cost.** One more sync every 3 s. A disk that stalls for over 0.65 s now loses its leases, as one with its own log does.
- **Test.** `a_hung_disk_is_noticed_as_soon_as_any_while_its_log_takes_appends`.
