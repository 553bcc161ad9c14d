# W971: A Kafka batch overtook those that were refused for another name's numbers

- **Found by** an independent reading of [L983](L983-a-producer-met-its-batches-under-another-name.md)'s fix, and then shown in the simulator.
- **How it showed.** A producer stored two records, and their file was moved to another topic's name. It sent three batches there at once. The first two got `UNKNOWN_PRODUCER_ID`, and the third was stored ahead of them.
- **Cause.** Only sequence numbers that the old name had used were refused. The third batch happened to follow those.
- **Fix.** The whole epoch is refused, so the client sends all its batches again, in order, under a new one.
- **Test.** `no_batch_overtakes_those_that_were_refused_for_another_names_numbers`.
- **Cost.** None beyond L983's round trip.
