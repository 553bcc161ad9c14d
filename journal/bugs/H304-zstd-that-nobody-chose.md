# H304: Consumers crashed on zstd that none of them chose

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** KafkaJS, kafka-python and aiokafka failed on what `tallyfs append` had written.

**Cause.** The gateway took version 10 of Fetch to mean that a client has the codec.

**Fix.** Native packs are sent uncompressed. A feed converts frames only as it has room for them, since they can grow a great deal.

**Cost.** Kafka's consumers of native records use as much more of the network as compression had saved. The gateway already decompressed such packs to check them.

**Test.** `test_native_records_reach_a_consumer_uncompressed`.
