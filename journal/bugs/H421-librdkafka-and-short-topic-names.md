# H421: librdkafka couldn't parse the metadata of topics with short names

**Found by** an independent test on real processes.

**How it showed.** With five topics named `t0` to `t4`, librdkafka 2.16 logged "tmpabuf memory shortage", and its consumer got nothing.

**Cause.** It parses a response into a buffer of four times the response's length. Version 9 is the most compact, and we give one replica for each partition.

**Fix.** The response ends with an unknown tagged field of 32 bytes for each topic. Offering only version 8 would still have left too little for topics that have an error and no partitions.

**Cost.** Those bytes.

**Test.** `test_librdkafka_parses_the_metadata_of_many_topics_with_short_names`.
