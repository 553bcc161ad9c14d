# H632: a blank disk made a new SSD look like a wrong one

- **Found by** an independent test of the fix of L206.
- **How it showed.** An SSD was replaced and a blank disk added at one restart. The old disks stayed closed, and asked for `log-is-lost`.
- **Cause.** The blank disk opened first, and its log counted as other files on the SSD.
- **Fix.** The logs of disks that this process found in no cluster don't count.
- **Cost.** None.
- **Test.** `test_a_blank_disks_log_does_not_make_a_new_device_a_wrong_one`.

## What is left

They count again if the new disk joins and the server restarts before any old disk has opened.
