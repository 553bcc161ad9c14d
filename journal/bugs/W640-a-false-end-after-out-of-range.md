# W640: ListOffsets gave a replaced topic's start as its end

**Found by** an independent test of the fix for [W422](W422-a-group-skipped-a-new-partitions-start.md).

**How it showed.** After `OFFSET_OUT_OF_RANGE`, kafka-python was told that a topic of 20 records was empty. A librdkafka member that checked its lag used up that answer, and its reset skipped the records anyway.

**Cause.** The gateway took a connection's next request for the end to be its consumer's reset. Nothing in the request says so.

**Fix.** That part of W422's fix is undone. ListOffsets always gives the true end.

**Cost.** A running member on `latest` skips the start of a replaced topic, as it did in 0.2.0. W422 lists that as open.

**Test.** `a_consumer_that_is_out_of_range_in_a_replaced_topic_is_told_the_true_end`.
