# W764: Archiving a topic gave a false error about authorization

**Found by** an independent test of the clients and connectors.

**How it showed.** After `mv /queues/t /archive/t`, consumers whose token was for `/queues` got `TOPIC_AUTHORIZATION_FAILED`.

**Cause.** The gateway went on using the old file's id, and passed the cluster's refusal on.

**Fix.** After such a refusal, `Topics::unless_moved` looks the name up again, and gives an error that clients retry if it stands for another file or none. Fetch, ListOffsets, Produce, OffsetCommit, OffsetFetch and OffsetDelete use it.

**Cost.** One look-up for each refusal.

**Test.** `a_topic_that_is_moved_beyond_a_tokens_path_gives_errors_that_clients_retry`.
