# W760: A Kafka producer's batch was stored twice when its token was replaced

**Found by** an independent test of the clients and connectors.

**How it showed.** In 20 replacements beside a stalling secondary, 27 to 48 records were read twice. A paused gateway also stored its batch after the producer had gone on under a new token.

**Cause.** The stored writer id is a hash of the token, so one producer was two writers to the primary. H302's search under earlier tokens saw only what was committed, and stopped nothing that came later.

**Fix.** A producer has sessions under only one token in each lease. The leader remembers the last 500,000 writers' sessions, and hands the lease over when another token comes. The new session then waits for the seal, as any does, and finds all that the old one stored.
In a file with several tokens, a lease whose sessions the leader doesn't all know is handed over too. A session keeps its lease for a second against another token, so two tokens can't starve each other.

The other design was one stored id for a producer under every token. It was not built, because any token that learned the id could then write under it, and so make readers drop acknowledged records (promise 88).

**Cost.** A hand-over for each change of token, and one after each election for a file that several tokens produce to. Up to about 50 MB on the leader, by estimate.

**Test.** `a_batch_that_a_gateway_holds_under_the_old_token_is_not_stored_again`, and the unit tests in `kafka_sessions.rs`.

## What is left

A seal that lacks a batch makes its retry a second copy, which readers drop by its writer id if a late disk brings the first back (S11), or if they read the first before a second seal cut it (S13).
If the token changed at that very retry, the copies have two ids, and both are read. `a_batch_that_a_late_disk_brings_back_is_read_once_though_its_retry_had_another_token` is the marked test.

One fix was built, in the commit "Try giving a late Kafka batch the writer id of its producer's next token". After such a seal the leader recorded which stored id each producer had gone on under, and the reopening's amendment gave the first copy that id, as it does for numbered batches (S23).
The batch was then read once. But where the two tokens had stored different records under one number, readers dropped the acknowledged one, which breaks promise 88. `a_batch_that_a_late_disk_brings_back_hides_no_other_tokens_batch_of_the_same_number` shows that, so the fix was removed.

A safe one must also compare the copies. The first is on an absent disk when the retry comes, so the catalog would have to keep the checksums of every producer's next batches, under each of the file's tokens, until that disk is forgotten. That would still miss a retry with new timestamps, and a copy that a second seal has cut. It was not built.

## Outcome in 0.4.0

A producer's id now belongs to one token, so its retry under another is refused, and the searches above are gone. `a_batch_that_a_late_disk_has_is_not_read_twice_though_its_retry_had_another_token` replaces the marked test. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).

A batch that a seal has cut is stored again under any token, but no reader is given its first copy now. See [readers keep only a position](../readers-keep-only-a-position.md).
