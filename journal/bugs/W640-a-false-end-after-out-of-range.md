# W640: ListOffsets gave a replaced topic's start as its end

**Found by** an independent test of the fix for [W422](W422-a-group-skipped-a-new-partitions-start.md).

**How it showed.** After `OFFSET_OUT_OF_RANGE`, kafka-python was told that a topic of 20 records was empty. A librdkafka member that checked its lag used up that answer, and its reset skipped the records anyway.

**Cause.** The gateway took a connection's next request for the end to be its consumer's reset. Nothing in the request says so.

**Fix.** That part of W422's fix is undone. ListOffsets always gives the true end.

**Cost.** None, since such a fetch is now served from the new topic's start.

**Test.** `a_consumer_whose_topic_is_replaced_gets_all_of_the_new_one`.
