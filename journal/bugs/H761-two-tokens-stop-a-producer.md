# H761: A producer that used two tokens by turns had a fatal error

**Found by** an independent test of the clients and connectors.

**How it showed.** librdkafka uses new credentials only for new connections. A partition went from the old token to the new one and back, and the producer died of `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The leader searched under other tokens only if the caller's own had no earlier batch.

**Fix.** It searches under all the file's tokens at once, and merges the batches. It skips the others only if it has searched them before, and has seen no session of that producer under one since.
Another token's batch never takes the place of the caller's own, and is no ground for `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success.

**Cost.** The cluster can't tell a producer's new token from another token that has learned its random id. Such a token, if it may append to the topic, can now make a running producer's batches fail. Before, it could do so only to one that had stored nothing. A batch is acknowledged on another token's copy only if their checksums or records match.

**Test.** `a_producer_goes_back_and_forth_between_two_tokens` and `no_batch_is_called_stored_because_another_token_has_used_its_sequence_number`.
