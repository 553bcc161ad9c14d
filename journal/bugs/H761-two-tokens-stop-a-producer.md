# H761: A producer that used two tokens by turns had a fatal error

**Found by** an independent test of the clients and connectors.

**How it showed.** librdkafka uses new credentials only for new connections. A partition went from the old token to the new one and back, and the producer died of `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The leader searched under other tokens only if the caller's own had no earlier batch.

**Fix.** It searches under all the file's tokens at once, and merges the batches. It skips the others only if it has searched them before, and has seen no session of that producer under one since.
Another token's batch never takes the place of the caller's own, and is no ground for `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success.

**Cost.** The cluster can't tell a producer's new token from another token that has learned its random id. Such a token could then make a running producer's batches fail, which broke promise 88 until the second fix, below. A batch is acknowledged on another token's copy only if their checksums or records match.

**Test.** `a_producer_goes_back_and_forth_between_two_tokens`.

## The second fix

The leader no longer merges the tokens' batches, and the gateway judges by the caller's own. Another token's batch can show that one is stored, or fill a gap before it. A batch that follows any token's last one is never refused. If another token has gone past it with no copy of it, it may be a stale one that a gateway has held, so it is appended only when its client sends it again. A token that has waited for its turn gets the next lease, where a quicker one could take them all.

A stranger who knows the id can still cost the producer a hand-over and a retry for each turn. `FoundBatches` has another layout at level 2.

The tests are `a_batch_is_stored_though_another_token_has_used_its_sequence_number`, `another_tokens_batches_stop_no_producer_as_it_begins_or_changes_its_token`, `another_tokens_batch_lets_none_overtake_one_that_is_in_doubt` and the unit tests in `kafka_sessions.rs`.

## What is left

A retry with new timestamps is recognised only by reading the stored copy. If its token is new and can't read, and it is the producer's first batch in the partition, or its first since it left that token, the gateway sees just what it would if a stranger had used the number. It must store the batch in that case, and so stores this one twice. `a_first_batch_that_is_retried_with_new_times_under_a_new_token_that_cannot_read_is_stored_once` is the marked test.

## Outcome in 0.4.0

A producer's id now belongs to one token, so its retry under another is refused, and `token renew` changes a secret without changing the token. The marked test has lost its mark. See [Producer ids that belong to a token](../producer-ids-that-belong-to-a-token.md).
