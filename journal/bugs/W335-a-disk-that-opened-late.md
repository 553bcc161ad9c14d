# W335: A disk that opened late counted as lost while `/health` said ok

- **Found by** an independent test of the store.
- **How it showed.** A rolling restart had chunks copied, and left some unreadable.
- **Cause.** Nothing told a disk that was opening from one that had failed.
- **Fix.** `/health` fails until each disk has opened or failed, or ten minutes have passed. At level 2 heartbeats say so too, and the disk gets the grace period.
- **Cost.** A disk that hangs at a start keeps `/health` failing for ten minutes, and its repair waits for the grace period.
- **Test.** `a_server_is_not_healthy_while_a_disk_opens` and `a_disk_that_is_still_opening_gets_its_grace_period`.

## The first script

The finder's script still failed after the fix, since its 10 MiB disks, which were meant to be too small for any replica, did take some. At 6 MiB they take none, and nothing is copied. A later independent test corrected it. The corrected form passes with the fix, and fails on 0.2.0.
