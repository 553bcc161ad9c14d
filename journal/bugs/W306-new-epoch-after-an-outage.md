# W306: An idempotent producer's records were stored twice after an outage

**Found by** an independent test of Kafka's port.

**How it showed.** After an outage of over 30 s, librdkafka's records read `r0 r0 r1 r2`.

**Cause.** Two batches timed out, one of them stored. A third then got `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which librdkafka sends all three under a new epoch.

**Fix.** Until a failed batch is sent again, one that leaves a gap gets `REQUEST_TIMED_OUT`.

**Cost.** None is known.

**Test.** `a_batch_behind_one_in_doubt_gets_an_error_that_keeps_the_epoch`.
