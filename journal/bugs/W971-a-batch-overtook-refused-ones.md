# W971: A Kafka batch overtook those that were refused for another name's numbers

- **Found by** an independent reading of [L983](L983-a-producer-met-its-batches-under-another-name.md)'s fix, and then shown in the simulator.
- **How it showed.** A producer stored two records, and their file was moved to another topic's name. It sent three batches there at once. The first two got `UNKNOWN_PRODUCER_ID`, and the third was stored ahead of them.
- **Cause.** Only sequence numbers that the old name had used were refused. The third batch happened to follow those.
- **Fix.** Once a batch has been refused, so is the rest of its epoch, and the client sends them all again, in order, under a new one.
  We first refused the whole epoch from the start. An independent test showed that this ended producers which were only going on with the name's own, higher numbers.
- **Test.** `no_batch_overtakes_those_that_were_refused_for_another_names_numbers`.
- **Cost.** None beyond L983's round trip.
