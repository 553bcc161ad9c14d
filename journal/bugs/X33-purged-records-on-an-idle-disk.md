# X33: Purged records stayed on an idle disk

- **Found by** an independent test of the store.
- **How it showed.** After a purge, a record was still in a segment of a flash disk that had stalled while writing it. Others were still in `reserve`, after a server was killed while it compacted a full disk.
- **Cause.** An append that is cancelled or fails is listed under no replica, so no removal started its segment's clock. And only memory said that the reserve was a former segment, which was acted on only while the disk was full.
- **Fix.** A segment that has taken an unconfirmed append is due for erasing from then on. Every start assumes that the reserve has records, and the next health check erases it, whether or not the disk is full. So does a compaction that has begun to write its copy.
- **Cost.** Flash drains one more segment after a stall. Each start writes 256 KiB, or overwrites the reserve if the disk is nearly full.
- **What is left.** A dead disk's separate log stays on its SSD until an operator removes it. The server can't tell a dead disk from one that will return, and that log may have the last copy of a record. The security guide now lists that place.
- **Test.** `flash_erases_an_append_that_was_cancelled_while_it_was_being_written` and `a_restart_erases_the_records_that_are_left_in_the_reserve`.
