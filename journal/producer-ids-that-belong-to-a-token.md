# Producer ids that belong to a token

A Kafka producer's id now belongs to one token, and its batches to one range of offsets (K1). That replaced two searches, and closed
[W760](bugs/W760-a-new-token-repeats-a-batch.md), [H761](bugs/H761-two-tokens-stop-a-producer.md) and [L983](bugs/L983-a-producer-met-its-batches-under-another-name.md).

## The problem

A stored writer id is a hash of the token (S8), so a producer whose token was replaced was two writers. Release 0.3.0 searched for its batches under the file's other 32 tokens, and took turns between tokens in each lease.
It also searched the last 64 files that had had the topic's name, and asked each batch's lease under which name it had been produced. Each search had to guess: the cluster can't tell a producer's new token from a stranger who has read the id in a log. Three wrong answers remained after four rounds of fixes.

## The options

| Option | Outcome |
|---|---|
| One stored id under every token | It breaks promise 88, since Java's client logs its id |
| A tag of the token inside a random id, with no table | Of 63 bits, a marker and a tag would leave about 39 random ones. With 10,000 producers a day in one partition, two would collide once in 10,000 days, and one would lose records. This was computed, and not built |
| The first token to use an id owns it | It needs a log entry and a row for each producer |
| Blocks of ids, which the leader gives to gateways | This was the plan. Each gateway, token and restart takes a block, so the table fills a few dozen times sooner, and a gateway needs a pool for each token |
| **Blocks that the leader keeps, and gives out one id at a time** | Chosen. A token takes one block under each leader. `InitProducerId` now needs the leader, but so did every producer's first batch |

An id is a log index and a 20-bit counter. A restore skips past every index that a chunkserver has seen, so the leader has a block witnessed before it uses it. The counter begins at a random place, for producers that outlive a test cluster.
An open cluster has no tokens, and keeps its random ids. An old random id falls into one of 100,000 blocks about once in 10⁸.

**An id from no known block** is from before level 3, from a lost history, from another cluster, or from a block that a full table has forgotten. Refusing all those would have killed every running producer at the upgrade and at each restore.
But no token can have been given an id before it was made. So the catalog keeps the entry that made each token, and refuses such an id under any token that is younger. That covers every token that is made to replace another.

**A swap between two tokens that are both older than the id** at first still stored a retry twice. Its requests are those of a stranger that has read the id in a log, and we didn't want a stranger to be able to stop a producer.
But that chose a silent duplicate over a loud error, and on Kafka a stranger can stop any producer. So in each file such an id now belongs to the token that has got furthest with it (`kafka_old_ids.rs`). A stranger who comes second is refused. One who comes first makes the producer fail aloud, and a restart gives that an id from a block.

| Option, all reasoned | Why it lost |
|---|---|
| Refuse only if the other token's batch has the same checksum | A client may build its retry with new times, and the first try may still be on its way |
| A claim in the catalog alone | The batches from before the finalizing have no claim |
| A search alone | It misses a first batch that is on its way. So the catalog also notes a claim, as a producer with no batches |

Only these old ids pay for the search, and only if another token that old covers the file.

## Renewing a token

Replacing a running producer's token was documented, so something had to take its place. `token renew` adds a secret under the same id.

- We first meant to allow two secrets. But if a renewal's output is lost, the only way on would be to retire the one secret that the clients have. So there may be four.
- Chunkservers know only a token's id. Replacing the signing key at each retirement would have paused every client for a heartbeat. So a file token carries its secret's number, and heartbeats list recent retirements beside the revocations.
- A follower that relays a call checks the secret itself, and the leader checks only the id. So a follower that is behind would have let a retired secret through. It now says how many retirements it knows of.
- The plan named only the producers' tasks as holding a secret. A group's roster was also saved under the secret of its first request, so the first rebalance after a retirement failed with `NOT_COORDINATOR`. It now uses the latest request's.

## A full table

Beyond 500,000 entries, 0.3.0 forgot producers after 15 idle minutes, and beyond 750,000 at once ([BW2](bugs/BW2-a-full-table-forgot-producers.md)). Now only the expiry forgets an idempotent producer, and new ones wait for room.
A cluster with many short-lived producers could then wait for a day, so the expiry is a setting, under Kafka's name and through Kafka's own tool. An id that a gateway drew is dead within minutes, and so goes after 15.

The table must stay bounded even if a native client writes Kafka's frames without asking the leader. Forgetting the oldest would be a wrong answer, so the fold waits instead. Its chunks stay unfolded, where searches still find their batches.
No test fills a real cluster's table. The unit tests use a limit of 8.

## An unknown producer in mid-sequence

Kafka accepts such a batch. We refused it unless the file had forgotten somebody, and that error is fatal to librdkafka. It happens if a producer's first batch is refused, if it is pointed at a new cluster, and now if an old producer's token is replaced.
It now takes the path of a forgotten producer: it is sent back once, and accepted if it comes again. That exposed two older holes in that path:

- A batch could overtake one that kept failing before it reached the producer's task, as at a topic's look-up. A connection now remembers its latest failure, and a batch counts as its client's oldest only if none came in between.
- A skipped batch was called stored unless the file had forgotten somebody. That condition is gone.

`testing/peers/kafka-retries` sends the same bytes to both systems:

| Case | Kafka 4.4.0 | Tallyfs |
|---|---|---|
| An unknown producer in mid-sequence | Stored | Stored |
| A retry in a topic that was deleted and made again | Stored again | Stored again |
| A retry after `producer.id.expiration.ms` | Stored again | Still recognised 5 s after our least expiry, which is 15 minutes |

## Replaced tests

| Test | Why |
|---|---|
| `a_batch_that_a_gateway_holds_under_the_old_token_is_not_stored_again`, `a_producer_goes_back_and_forth_between_two_tokens`, `a_batch_that_a_gateway_holds_until_its_copy_under_the_new_token_is_forgotten_is_not_stored_again`, `a_retry_with_a_new_token_and_new_times_is_recognised_if_…`, and the unit test `a_new_token_goes_on_from_the_old_ones_last_batch_even_past_a_wrap` | A producer can no longer change its token. `a_producers_id_is_refused_under_another_token_…` demands the refusal, and `a_producer_goes_on_through_one_gateway_or_another_while_its_token_is_renewed_and_retired` the same exact offsets under two secrets |
| `a_batch_is_stored_though_another_token_has_used_its_sequence_number`, `another_tokens_batches_stop_no_producer_as_it_begins_or_changes_its_token`, `another_tokens_batch_lets_none_overtake_one_that_is_in_doubt`, `a_batch_that_a_late_disk_brings_back_hides_no_other_tokens_batch_of_the_same_number` | No batch of another token is looked at any more. `another_token_that_uses_an_id_from_no_block_neither_stops_nor_reorders_its_producer` allows not even the one retry that those did |
| The marked tests of W760 and H761 | They keep their faults, take their ids from `InitProducerId`, and demand the refusal. W760's allows the unacknowledged first copy to be absent, since no seal is reopened at level 3 |
| The unit tests of `kafka_sessions.rs` | The file is gone |
| `a_retry_after_rotations_gets_its_old_offset`, its marked twin at level 1, `a_retry_in_a_returned_file_is_found_in_…`, `the_same_batch_for_the_moved_files_new_name_is_not_taken_for_a_copy`, `a_retry_waits_for_a_moved_file_that_cannot_be_searched_…` | A name's next file is a new topic. `a_names_next_file_is_a_new_topic_…` and `a_file_that_returns_with_its_range_still_knows_a_retry` state that |
| `a_producer_that_filled_a_file_under_another_name_is_asked_for_a_new_epoch`, `no_batch_overtakes_those_that_were_refused_for_another_names_numbers` | Nothing is refused. L983's new test demands that every batch be stored, also after a trim. `a_producer_goes_on_with_a_names_own_numbers_…` now makes the two names' numbers and records collide |
| The first line of `a_retry_through_any_gateway_gets_its_old_number_and_a_gap_is_refused`, `a_gap_behind_a_batch_that_failed_at_the_look_up_is_refused_only_if_its_client_insists`, and the unit test `an_unknown_producer_starts_at_zero_unless_…` | An unknown producer may begin anywhere. `no_batch_overtakes_one_that_keeps_failing_at_the_look_up_…` keeps the refusal for a known one. The unit tests' producer now has five batches, as the leader would list |
| `test_an_idempotent_producer_goes_on_under_a_new_token` | `test_kafka_tokens.py` demands the refusal, and the same under a renewal with batches in flight |
| `test_transactions_and_compaction_are_refused`, and the code in `what_we_cannot_store_is_refused_…` | The error is another, and the new test also demands its words from Java's client |
