# W306: An idempotent producer's records were stored twice after an outage

**Found by** an independent test of Kafka's port.

**How it showed.** After an outage of over 30 s, librdkafka's records read `r0 r0 r1 r2`.

**Cause.** Two batches timed out, one of them stored. A third then got `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which librdkafka sends all three under a new epoch.

**Fix.** On a connection where a batch has failed, one that leaves a gap gets `REQUEST_TIMED_OUT`. It gets the real error only if it comes again with no earlier batch ahead of it, which shows that its client has dropped those.

The first fix waited for the failed batch itself, in the producer's task. An independent test broke it twice. A batch that failed at the topic's look-up never reached the task, so records were still repeated. And Java never resends a batch that has expired, so its later ones failed on a healthy cluster.

**Cost.** One more retry before a real gap is reported.

**Test.** `a_batch_behind_one_in_doubt_gets_an_error_that_keeps_the_epoch`, `a_gap_behind_a_batch_that_failed_at_the_look_up_is_refused_only_if_its_client_insists` and `a_client_that_has_dropped_a_batch_in_doubt_is_told_of_the_gap`.
