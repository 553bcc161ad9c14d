# L221: Each kind of trim had guards of its own

- **Found by** a reading of the code that compared the callers of `drop_oldest`.
- **How it showed.** DeleteRecords or a trim by age could cut a failed lease, and so stop readers with `OutOfOrder`. It could drop a reopened seal's records before they had numbers, which no reader by number was told of. And any trim could take a chunk before its Kafka batches were folded, so that a producer's retry was stored again (part of W271).
- **Cause.** The guards were in the callers.
- **Fix.** `drop_oldest` asks `trim_limit`, which has them all. The new ones apply at level 2. A trim that waits for a fold fails with a passing error, so that it never drops less than its preview said for that reason. We first held every trim to the rule on failed leases. That made `trim --before` drop nothing where its help says that it keeps at most a chunk more, so a named offset is exempt, and so is a cursor, which has its resend window.
- **Cost.** A trim may keep the last two minutes of a lease that failed over. A chunk that can't be folded stays for up to a day, unless it is lost or its file is purged.
- **Test.** `catalog::trim_limits`.
