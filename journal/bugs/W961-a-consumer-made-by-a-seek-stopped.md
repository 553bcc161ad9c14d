# W961: A consumer that a seek had made stopped needlessly

- **Found by** two independent tests, one of the clients and one of clients' histories.
- **How it showed.** After a failover and a trim, `consumer seek --create` made a consumer. Its first run stopped with `ConsumerMayRepeat`, though it had never had a batch.
- **Cause.** Since [W890](W890-a-refused-seek-left-a-consumer.md), the seek made it as a Kafka group's first offset, and the catalog doesn't know what such a group has committed.
- **Fix.** The seek makes it as `consume` does, with an empty list, and then moves it and has it noted for Kafka's groups. The number is still checked first, so a refused seek leaves nothing.
- **Test.** `a_consumer_that_a_seek_has_made_has_committed_nothing`.
- **Cost.** It takes up to three log entries in place of one. As at level 1, a failure after the first is `Unknown`, and the error says where the consumer is.
