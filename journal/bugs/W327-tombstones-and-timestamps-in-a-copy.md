# W327: A tombstone read as an empty value, and a copy in JSON lost timestamps

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** `cat --format json | append --format json` stopped at a tombstone, and gave the other records the time of the copy.

**Cause.** Readers turned null into no bytes, and native appenders could store neither a null nor a producer's time.

**Fix.** Records say whether they are null, and JSON, Arrow and Spark give null. JSON has a producer's time as `timestamp_ms`, so that it differs from the cluster's stamp, and `append` stores both it and the nulls. The format of packs already had them.
A Kafka record of over 1 MiB, or with an empty header's name, still stops a copy with an error.

**Cost.** A program that decodes `data` must expect null from a topic with tombstones.

**Test.** `test_nulls_and_timestamps_reach_native_readers_and_survive_a_copy_in_json`.
