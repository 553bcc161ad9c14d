# L407: before finalizing, a log whose device was away was taken for lost

- **Found by** an independent test of the operator's tools.
- **How it showed.** On a cluster that came from 0.2.0, three SSDs missed one start. None of 10 records could then be read, and the alarm advised giving them up.
- **Cause.** The fix of L206 recorded the device's mount only at level 2.
- **Fix.** It is recorded at every level. The record is a file of its own, which 0.2.0 ignores.
- **Cost.** That of L206, from the first start of this release.
- **Test.** `a_disk_waits_for_its_logs_device_before_the_upgrade_is_finalized`.

A device that missed this release's very first start was taken for lost until [a later fix of L206](L206-a-log-device-that-was-away.md#a-wrong-device-that-is-empty).
