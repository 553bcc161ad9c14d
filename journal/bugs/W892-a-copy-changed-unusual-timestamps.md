# W892: A copy in JSON changed unusual Kafka timestamps

**Found by** an independent test of the clients.

**How it showed.** A timestamp in microseconds became the end of the year 9999. A negative one became the time of the copy, or stopped the copy if the record's value was empty.

**Cause.** `timestamp_ms` came from `Record::time`, which covers only the years 1970 to 9999.

**Fix.** A record has its producer's signed number, which JSON prints and `append` stores.

**Cost.** A record with a negative timestamp shares a pack only with its equals, since a difference could overflow.

**Test.** `test_unusual_timestamps_survive_a_copy_in_json`.
