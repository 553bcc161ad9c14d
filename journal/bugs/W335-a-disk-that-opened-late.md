# W335: A disk that opened late counted as lost while `/health` said ok

- **Found by** an independent test of the store.
- **How it showed.** A rolling restart had chunks copied, and left some unreadable.
- **Cause.** Nothing told a disk that was opening from one that had failed.
- **Fix.** `/health` fails until each disk has opened or failed, or ten minutes have passed. At level 2 heartbeats say so too, and the disk gets the grace period.
- **Cost.** A disk that hangs at a start keeps `/health` failing for ten minutes, and its repair waits for the grace period.
- **Test.** `a_server_is_not_healthy_while_a_disk_opens` and `a_disk_that_is_still_opening_gets_its_grace_period`.
