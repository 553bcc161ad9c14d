# H766: A revocation failed the records of a producer that had its new token

**Found by** an independent test of the clients and connectors.

**How it showed.** Each replacement of a token failed 9 to 25 records with `TOPIC_AUTHORIZATION_FAILED`.

**Cause.** Until the gateway closed an ended token's connections, it answered with an error that clients take as final.

**Fix.** An ended token's requests about topics and groups get errors that clients retry. The connection closes within about a second, and the next login either has a good token or fails with the reason.

**Cost.** A client with no new token learns of the revocation up to a second later.

**Test.** `a_batch_under_a_revoked_token_gets_an_error_that_clients_retry`.
