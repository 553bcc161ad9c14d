# H303: KafkaJS couldn't recover from a trim

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** A consumer that a trim had overtaken crashed at every start.

**Cause.** KafkaJS recovers by committing -2 or -1, and the gateway refused negative offsets.

**Fix.** A commit of -2 stores the partition's start. Any other negative one removes the offset, since clients read Kafka's stored -1 as "no offset". Storing the end for it would make an `earliest` group skip.

**Cost.** None.

**Test.** `a_negative_commit_stands_for_the_start_or_for_no_offset`.
