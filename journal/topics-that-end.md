# Topics that end, and groups that stay

**Chosen:** a topic that loses its file has ended. The leader refuses to end one that is in use, the catalog notes where each name's records ended, and any old offset short of that end stops (K5).
A group stays on the gateway that has claimed it (K6), and has no offset until it commits (K7).

## The problem

The port guessed what an offset in a name's earlier file meant. It led the consumer to the new file's start, which passed the unread records of a rotated topic ([W972](bugs/W972-unread-records-of-a-rotated-topic.md)).
For a file that returned, it remembered where each connection had been, which failed after a reconnection ([W815](bugs/W815-a-returned-file-is-replayed.md)). And it stored the start of an empty partition as a group's offset, so a group that never commits read everything again at each restart ([W850](bugs/W850-a-phantom-commit.md)).
That start had been stored because our gateways made members join again more often than Kafka's brokers do ([W423](bugs/W423-a-quiet-member-that-joins-again.md)).

## Ending a topic

These were weighed by reasoning, and only the chosen ones were built.

| Option | Why it lost |
|---|---|
| A chain of files under one name | It would make rotation work, but needs rights to moved files, offsets by name, and trims across files |
| Refusing every move of a served file | One `kcat -L` would stop all rotation in `/queues` |
| `OFFSET_OUT_OF_RANGE` for an old offset | A default client then skips the new topic's records too |
| Noting the end at the rename | A file that is moved back, or undeleted, must still be the same topic. A removal of a directory would also visit every partition beneath it |
| Making the new topic wait until the old file has settled | One lost lease would then stop a new topic. Only the consumers at old offsets wait |

The end is noted when the name or the file is next used, or at the purge. It is the file's end once the leases that it had then have settled. So records that native writers append to a moved file before then count as missed, and stop consumers. That errs on the loud side.

The refusal runs twice. The leader's check works at level 2, and knows the gateways' roots. The catalog's check closes the race with a producer that begins while the rename is in the log.
A rename of a directory visits its tree or the list of served files, whichever is smaller. That is the one command whose work grows with files that it doesn't name. An index of served files by directory would bound the search, but not the notes for groups. It hasn't been timed with many topics.

**Wrong guesses.**

- The first design assigned a range only at a look-up. A file could then have the name and lose it again while the consumers were down, and they passed it in silence. This showed while the simulator's checker was being written. A file now gets its range as it comes to a known name.
  That still missed a file that came and went with a directory above its topic. Names are hashed, so the catalog can't list those beneath a path, and visiting each moved tree would make every rename cost its size.
  So the catalog keeps the roots that gateways have served, and a directory that brings one has that root's entries visited. Only gateways can add roots.
- The catalog can't tell partitions 0 and 1 of `/queues` from the topics "0" and "1", since a name is only a path. It first marked the directories that gateways had looked up as topics. The list of roots has replaced those marks.
- A file that `mv` replaces goes to the trash, so a later look-up took it for a removed one, and let offset 0 pass. The rename now ends its tenure itself.
- A group that was left behind was given its old offset, so that its fetch would stop. But Sarama and kafka-go compare it with the earliest offset themselves, and never fetch from it. A member now gets an error in place of the offset.
- A commit at the old end got an error that clients retry while the old leases were handed over. A story that doesn't retry failed on that, so a commit now waits for up to 2 s.

**A consumer at an old offset of an empty topic** at first got its own offset as the high watermark, and so never reached the latest offset, which undid part of [H305](bugs/H305-five-mismatches-with-kafka.md). Giving 0 as the latest offset would have made Spark's next range 10¹² long, and `OFFSET_OUT_OF_RANGE` lets a client on `latest` skip.
It now gets a batch of no records, as compaction leaves on Kafka. Unlike the old markers, that is the same for every client, and gives librdkafka no message whose offset it could commit.

## Keeping a group on its gateway

Rendezvous hashing moved a share of the groups to each gateway that started, and KafkaJS joins again at any move.

| Option | Why it lost |
|---|---|
| Each gateway lists the groups that it keeps in its registration | After a rolling restart that is most groups, twice a second, in a message of 16 KiB |
| Claims in the leader's memory | Each election would have to wait for every gateway to claim again, and an outage would move them all |
| The gateway's name in the roster | Rosters belong to tokens, and groups of one name must share a gateway so that an administrator's call sees their members |
| Claiming only groups that have members | A gateway could go on taking commits for a group that another had since claimed |

A claim costs a log entry when a gateway first serves a group, and one a minute while it is in use. FindCoordinator and ListGroups each cost a read from the leader. A gateway that has been restarted has no groups until new ones start, or others have been idle for three minutes.

K7's note first counted a partition as empty by the leader's reports. Those may be a heartbeat behind, so a group on `latest` could get an old record, as a story showed. A partition that has a lease now counts as having records, and there the group gets Kafka's behaviour.

## The runs beside Kafka

`testing/peers/kafka-resets` ran the six clients that default to `latest` against three brokers of Kafka 4.4.0, and against three gateways of an unoptimised build. Each case ran once, on loopback, on a busy machine.
Each client was its group's only member, one broker coordinated all the groups, and no member had had a record before the fault. A cell gives the acknowledged records that a client missed, though it got later ones. A star means that its group's generation rose.

| Case | Sent | System | librdkafka | Sarama | KafkaJS | Java, kafka-python, aiokafka |
|---|---|---|---|---|---|---|
| `add`: a broker is added | 20 | Both | 0 | 0 | 0 | 0 |
| `stop`: the coordinator stops cleanly | 20 | Kafka | 0 | 0 | 3* | 0 |
| | | Tallyfs | 0 | 0 | 6* | 0 |
| `roll`: each broker is restarted before anything is sent | 20 | Both | 0 | 0 | 0* | 0 |
| `kill`: the coordinator is killed | 20 | Kafka | 0 | 20* | 18* | 0 |
| | | Tallyfs | 0 | 0* | 13* | 0 |
| `grow`: a partition is added while a group that has committed is stopped | 10 | Kafka | 10 | 10 | 10 | 10 |
| | | Tallyfs | 0 | 0 | 0 | 0 |
| `restart`: the member is restarted, and `empty`: the same on a new topic | 10 | Both | 10 | 10 | 10 | 0 |
| `rejoin`: the member is paused for 50 s | 10 | Kafka | 10 | 10 | 9 | 0 |
| | | Tallyfs | 10 | 0 | 9 | 0 |
| `restore`: every directory goes back to a copy that is older than the group | 10 | Both | 10 | 10 | 10 | 10 |
| `latest`: the end is asked for while the partition's leader or primary is paused | 20 | Kafka | 2 | | | |
| | | Tallyfs | 0 | | | |
| `control`: no fault | 20 | Both | 0 | 0 | 0 | 0 |

Generations were compared only in the first four cases and the control. In `assign`, both systems let librdkafka's next commit replace the offset that an administrator had set.
The `latest` case shows that Kafka has the behaviour, but it didn't provoke ours, which takes a longer wait for a seal. [Later runs](real-kafka-clients.md) did. Why Sarama missed nothing here in `rejoin` wasn't looked into.

How many records a member misses as it joins again depends on timing, so the stars are what compares.
A retry in a topic that was made again (W880), and one after a producer has expired, are in [the producers' comparison](producer-ids-that-belong-to-a-token.md).

The first runs started one gateway, and added the others once the groups had formed. kafka-python then hung when that gateway stopped, as did aiokafka when it was killed, and Java joined again. They had been told of no other broker, which Kafka's clients had, so the harness was changed. Kafka's figures are from before that change, which doesn't affect it.

## Replaced tests

| Test | Why, and what replaces it |
|---|---|
| `a_consumer_whose_topic_is_replaced_gets_all_of_the_new_one`, and `test_a_consumer_with_an_offset_in_a_deleted_topic_…` | They resumed among unread records. They now demand all of the new topic from the old end and from 0, and the stop from an unread offset |
| `a_topic_that_is_made_again_after_a_restore_reuses_no_offset_of_the_lost_one` | Offset 2 of the lost topic now gets the stop. Offset 0 still gets every record |
| `a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name`, its marked twin, `a_consumer_keeps_its_place_in_a_file_that_returns_to_its_name` and `a_consumer_inside_a_batch_of_a_file_that_returns_…` | An offset of an earlier range no longer names a record. `a_consumer_is_stopped_and_not_given_a_file_again_…` and `a_consumer_is_stopped_at_a_file_that_returns_after_many_other_names` demand the stop, on old and new connections |
| `a_commit_in_the_file_that_had_the_name_meanwhile_leaves_a_returned_files_offset_alone` | The commit is now refused. The group's place must still stand |
| The marked test of W972 | It has no mark, and demands the stop, and the new record from the old end |
| Every story, interop test and probe that moves a topic with a producer or a group | They give `--end-topic`. Fetches from an old offset retry `NOT_LEADER_OR_FOLLOWER`, as clients do |
| `a_topic_that_is_moved_beyond_a_tokens_path_gives_errors_that_clients_retry` | It asks for the high watermark from the old end, since 0 is stopped after a move |
| `a_gateway_that_was_paused_takes_no_commit_from_the_members_that_it_had` | It is unchanged at level 2. At level 3 the group comes back only once its new gateway is paused in turn, and the old one must refuse commits both before and after that |
| `a_members_commit_that_waited_in_the_network_undoes_no_later_one` | It pauses the new gateway, so that the old one has the group again when the late commit arrives |
| `a_gateway_that_has_not_heard_of_its_successor_undoes_no_commit_of_that_one` | It runs at level 2, since no gateway takes a running one's group at level 3. `a_gateway_that_returns_as_another_claims_its_group_does_not_share_it` has the race that is left |
| `a_restarted_group_keeps_the_starts_that_it_was_shown`, `a_member_that_has_given_its_session_up_keeps_its_start` and `a_groups_place_in_an_empty_partition_outlives_its_gateway` | Level 3 shows no such start. They run at level 2, and the first two also across the finalizing. `a_group_that_commits_begins_at_the_start_of_each_partition_that_was_empty_then` has level 3's rule |
| The two marked tests of W850 | They have no mark, and the first OffsetFetch gives no offset |
| The marked tests of W423, W312 and W810 | They assert what Kafka does, under names that begin `as_on_kafka` |
| `test_clients_on_their_defaults_miss_nothing_and_store_no_idempotent_record_twice` | It sets its groups' offsets to 0, where it waited for the gateways to store that start. Its faults and its judge are unchanged |
