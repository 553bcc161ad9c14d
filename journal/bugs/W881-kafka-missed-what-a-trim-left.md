# W881: Kafka's consumers missed stored records of a trimmed wide file

**Found by** an independent test of the clients and connectors.

**How it showed.** After a trim of a wide file, `cat` gave 82 records. `kcat -o beginning` gave 7, with no error.

**Cause.** A wide file's leases are numbered side by side, so dropping a chunk leaves gaps among the numbers. Kafka's log start was put after the last gap.

**Fix.** The log starts at the first stored record, and a fetch passes the gaps, as in a compacted topic. `OFFSET_OUT_OF_RANGE` still goes to a fetch below the start, to a connection whose read a later trim overtakes, and to a fetch from the committed offset of a group that a trim has overtaken.

**Cost.** A read that starts among the gaps first lists the file's consumers. An overtaken consumer on `earliest` goes back to the first stored record, and so may get some records again. Another consumer that starts at exactly an overtaken one's committed offset gets the error too, unless it has committed there itself.

**Test.** The stories in `kafka_wide_trims.rs`.

## A paused consumer wasn't told

**Found by** the fix's author, as a new bug that it caused.

**How it showed.** A consumer that a trim overtook while it wasn't fetching passed the trimmed records with no error. Before the fix it got `OFFSET_OUT_OF_RANGE`.

**Cause.** Only an open read knew which trim its consumer had begun after. The gateway closes one that is unused for 30 s, and opens a new one when a client steps back, as librdkafka does after a pause.

**Fix.** Each connection remembers which numbers of a file it has been led through, and after which trim. A fetch among those numbers is told once of a later trim. A step back to the log's start, or a search by time, begins afresh.
Only a trim that raises the highest trimmed number counts. We first went by the file's start, but an independent test of this fix showed that a trim of records which the consumer had had then made it skip stored ones.

**Cost.** A connection keeps about 50 bytes for each of up to 16,384 files. A consumer that seeks back among the gaps, to an offset that it had before the trim, gets the error, as it would on Kafka.

**Test.** `a_paused_consumer_is_told_of_a_trim_once_and_then_gets_all_that_is_left`.

## What is left

A consumer that comes back on a new connection passes the trimmed records with no error, if its offset is the log's start, or is above that and isn't committed, or was committed after the trim in the ways that [W940](W940-an-overtaken-group-looped.md) gives. `a_consumer_with_no_group_that_the_trim_has_overtaken_is_told` is the marked test.
So does a paused one, if the trim leaves the highest trimmed number as it was.

No answer to that fetch is right. Take a stored record *n* that a gap follows. One consumer had *n* before the trim, and another began after the trim and has just had *n*. Both reconnect, and send the same bytes: a fetch from *n* + 1.
The first is owed the error. For the second it is false, and does more harm than the silence. On `latest`, the default, its client skips every stored record, and Spark either stops or skips the rest of its range.

- Refusing only an offset whose predecessor is trimmed too would catch some of the first kind. But Spark cuts its ranges at any offset, and a user may seek to any.
- Giving consumers new offsets after each such trim would tell the two apart, but a record would no longer be at its acknowledged offset.
- Undoing the fix would hide stored records from every new consumer, with no error. That is worse than passing records which are gone anyway.

Kafka never has the choice for retention, since it drops only a prefix. Where it does leave gaps, by compaction, a consumer that was overtaken passes them with no error, as here.

## The outcome

In 0.4.0 the log starts above the last gap again, and a trim drops only chunks whose numbers are below all that it keeps. So the start hides only records that were due to go, and the gateway guesses nothing. See [trims that change no answer](../trims-that-change-no-answer.md).
