# H1066: Kafka's producers get no offsets once the start of their concurrent lease is trimmed

- **Found by** [an hour on real processes](../an-hour-of-breaking.md), on a wide file that kept about a megabyte.
- **How it shows.** librdkafka was told that 99 successive records were stored, over five seconds, with no offset for any. Each was read once and in order, and no offset was false.
- **Cause.** A receipt counts records from its lease's first. Once a trim has taken that chunk, the catalog can't turn the count into a place, and `number_of_ordinal` answers that the number is unknown. An exclusive lease has a base, and isn't affected.
- **Fix.** From level 3, a concurrent lease's record counts the records that trims have taken from its start, and `number_of_ordinal` counts on from there. Counting a receipt from its own chunk would have changed the primary's reply, and asking the leader for the batch again would have cost a session for each batch. A lease that was trimmed at level 2, or whose trimmed chunk had a void, still gives no number.
- **Test.** `a_producer_gets_offsets_after_the_start_of_its_concurrent_lease_has_been_trimmed`.
