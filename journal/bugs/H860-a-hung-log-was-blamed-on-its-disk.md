# H860: The alarm for a hung log device named only the data disk

- **Found by** a review of the known issues, which listed it with no test.
- **How it showed.** When the device under `--log-dir` stopped answering, `status` called the data disk hung. An operator would have replaced the wrong drive.
- **Cause.** The watchdog timed the log's writes by themselves, but every hang got the same words.
- **Fix.** The cause names the log's directory if a write there has waited longer than any write to the disk, and at least half as long as any read.
- **Cost.** None. A log device that takes writes and hangs only on reads is still not told from its disk.
- **Test.** `a_hang_is_blamed_on_the_device_that_hangs`.
