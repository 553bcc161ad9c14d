# W881: Kafka's consumers missed stored records of a trimmed wide file

**Found by** an independent test of the clients and connectors.

**How it showed.** After a trim of a wide file, `cat` gave 82 records. `kcat -o beginning` gave 7, with no error.

**Cause.** A wide file's leases are numbered side by side, so dropping a chunk leaves gaps among the numbers. Kafka's log start was put after the last gap.

**Fix.** The log starts at the first stored record, and a fetch passes the gaps, as in a compacted topic. `OFFSET_OUT_OF_RANGE` still goes to a fetch below the start, to a connection whose read a later trim overtakes, and to a fetch from the committed offset of a group that a trim has overtaken.

**Cost.** A read that starts among the gaps first lists the file's consumers. An overtaken consumer on `earliest` goes back to the first stored record, and so may get some records again. Another consumer that starts at exactly an overtaken one's committed offset gets the error too, unless it has committed there itself.

**Test.** The stories in `kafka_wide_trims.rs`.

## What is left

A consumer that a trim overtakes while it isn't fetching passes the trimmed records with no error, if its offset is the log's start, or is above that and isn't committed. Before this fix it got `OFFSET_OUT_OF_RANGE`. Its fetch has the same bytes as that of a consumer which began after the trim, and which the error would send past stored records. `a_consumer_with_no_group_that_the_trim_has_overtaken_is_told` is the marked test.
