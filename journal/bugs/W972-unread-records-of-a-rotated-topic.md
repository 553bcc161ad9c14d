# W972: A Kafka consumer isn't told of what it had yet to read of a rotated topic

- **Found by** an independent review of the promises. The guide stated it, and the known issues didn't.
- **How it shows.** `tallyfs mv` takes a topic's file while a consumer is behind, and another file gets the name. The consumer goes on at the new file's first record, with no error. The unread records stay in the moved file.
- **Cause.** It is the cost of [W422](W422-a-group-skipped-a-new-partitions-start.md)'s fix. 0.2.0 gave `OFFSET_OUT_OF_RANGE`, on which most clients skip the new file's records as well.
- **Why it is open.** That error was tried, and loses more. Serving the rest of the moved file under its old name would fix it, and hasn't been tried.
- **Test.** `a_consumer_is_given_or_told_of_what_it_had_yet_to_read_of_a_rotated_file` is marked.

## The outcome

It is a loud error in 0.4.0. The move is refused, and after `--end-topic` a consumer that was behind is stopped. See [the journal](../topics-that-end.md).
