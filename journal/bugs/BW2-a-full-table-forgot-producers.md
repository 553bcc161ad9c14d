# BW2: A full table forgot Kafka producers that could still be retrying

**Found by** an independent reading of the journal.

**How it showed.** It was not seen in a run. Beyond 500,000 entries, a producer was forgotten however lately it had written, so its retry would be stored twice.

**Cause.** The table made room for every new producer.

**Fix.** From level 2, a full table forgets only producers that have been idle for 15 minutes. While there are none, new producers wait, on the files of the token that has most. There is room for 250,000 more that had already begun, and only beyond those is a recent one forgotten.

**Cost.** Up to 75 MB more in the catalog, and `REQUEST_TIMED_OUT` for new producers in such a crowd.

**Test.** `writers_are_forgotten_after_a_day_or_by_their_own_owners_flood` checks the table. No test fills a cluster's.

## Outcome in 0.4.0

A full table forgets no idempotent producer before its expiry, which is now a setting, and new producers wait instead. The tests are in `kafka_writers/room.rs`. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).
