# W830: A Kafka consumer gets a resent record twice after a trim

This is open.

- **Found by** a search for the twins of [W790](W790-a-consumer-repeats-after-a-trim.md).
- **How it shows.** A consumer fetches the first copy of a record that a native or HTTP writer resent. That copy is trimmed, and the consumer goes on through a new reader, as it does on another gateway. It gets the second copy at a later offset, with no error.
- **Cause.** A fetch names only an offset, so the port gives a resend whose first copy is gone.
- **Why W790's fix doesn't apply.** A fetch doesn't name its group, and a commit doesn't name its records. A new consumer at the earliest offset sends the same request as one that has had the first copy.
  Dropping the record would lose it for the new consumer. An error would stop every new consumer of the topic, and Kafka's protocol has no way to go on with repeats allowed.
- **Test.** `a_kafka_consumer_that_changes_its_gateway_does_not_get_such_a_resend` is marked as failing.
