# An hour with eight real Kafka clients

Somebody who wrote none of the port ran real clients against it for an hour, on four shared cores and loopback, and judged what they sent and got.
The clients were Java's 4.4.0, librdkafka 2.16, franz-go 1.22.6, kafka-go 0.4.51, Sarama 1.63, KafkaJS 2.2.4, kafka-python 3.0.13 and aiokafka 0.15. The build was an optimised a8b58da3, unless another is named.

## What was found

| Fault | On Kafka 4.4.0 | Outcome |
|---|---|---|
| A paused gateway stored a waiting batch after its retry and later records | Its old leader is fenced | Fixed |
| The same gateway carried out a waiting DeleteRecords of "everything", which took 24 newer records in a story | Not run | Fixed |
| After `mv --end-topic`, a Sarama group that was behind skipped 59 old and 60 new records with no error | Not run. A deletion drops the group's offset | Fixed: a member that asks for that offset gets an error |
| `latest` skipped what was appended while it waited for a seal (W990) | It does so in some runs | Fixed |
| A running kafka-go member passed 10 unread records of a moved topic | It does the same after a deletion | Stated in the promises |

### A batch that waited at a paused gateway

librdkafka without idempotence sent one record at a time. Its broker was paused after `a`, and resumed once the retry of `b`, and then `c`, had been acknowledged through another. `kafka-resets`' case `stale` gave `a b c d` on Kafka, and `a b c b d` here.
A repeat is what such a producer accepts, but one that follows newer records undoes them for a consumer that keeps each key's last value.

The gateway now closes a connection at such a batch, if it had read nothing from it for 3 s and its registration had lapsed meanwhile. The case then gave `a b c d`. The other options were only reasoned about:

| Option | Why it lost |
|---|---|
| Close every connection that is older than a lapse, as for commits | A gateway can't tell its own pause from the coordinators' outage, so busy producers would stop whenever the leader was away for 3 s |
| Drop a batch whose client has hung up | The hang-up is read only after the batch, and producers that don't wait for answers would lose records |
| Answer `NOT_LEADER_OR_FOLLOWER` and keep the connection | Nothing tells the last old request from the first new one |

A quiet producer now reconnects once after a lapse. A batch that was read just before a pause is held back only by its own timeout, so a client that gives up sooner than the timeout that it sends can still be overtaken.

### Clients that check offsets themselves

The stop in an ended topic relied on the client fetching its old offset. Sarama and kafka-go first compare it with the earliest one. Sarama then goes to the end, and kafka-go to the start. With the error in OffsetFetch, Sarama's restarted members stopped aloud, as did the other six's.
A kafka-go member that is already running still moves its own offset up whenever it reconnects, as it does after retention. Its fetch then looks like a new consumer's.

We guessed that Sarama would also skip after a trim of trailing duplicates. It didn't, since the earliest offset stays at the group's.

### `latest` during an outage (W990)

The old case paused only a primary, which is replaced within a second. The new case `outage` pauses all three replicas for 15 s, which here are those of one lease of a wide file. A record is sent each second from just after the request.

| System | Records missed, of 20, in each run |
|---|---|
| Kafka | 1, 1, 16 and 0 |
| Tallyfs before | 11 |
| Tallyfs after, unoptimised | 0, 0 and 0 |

Kafka's request races with the waiting batches. Ours always lost, since it took new commit marks at each retry, and answered with the end after the wait. It now keeps its first marks, and gives the lowest number above every record below them.
A new record that is numbered before an old one is still skipped, because a job that ends at `latest` needs all the old ones.

## The other runs beside Kafka

Every case of `kafka-resets` was run again on both systems. The results were those of [the first runs](topics-that-end.md#the-runs-beside-kafka), but for these counts. A star means that the member joined again.

| Case | Kafka | Tallyfs |
|---|---|---|
| `stop` | Sarama 0*, KafkaJS 15* | Sarama 0, KafkaJS 6* |
| `kill` | Sarama 19*, KafkaJS 17* | Sarama 9*, KafkaJS 14* |
| `latest` | 1 | 0 |
| `kafka-retries --expiry 900`: a retry 905 s later | Stored again | Still recognised |

So each case that is called Kafka's own has now been run on both, and Kafka did better in none. Two are covered only in part. `grow` doesn't evict a group's note, and no run waited until Tallyfs forgot a producer.

## The matrix

The test didn't do all that was asked of it. It kept every file narrow, killed no single server, and compared only sets of records, so it couldn't see a member that got them out of order or again. It now does all those.

The first run took all eight clients through all 16 faults, in 23 minutes. It lacked the check for a copy after newer records. Retention trimmed the wide partitions throughout, until the outages of most servers held it.

| Client | Acknowledged, with native records | Sends that failed aloud | Uncommitted records that came again | Verdict |
|---|---|---|---|---|
| librdkafka | 47,741 | 0 | 0 | Passed |
| kafka-python | 47,553 | 313 | 1 | Passed |
| aiokafka | 44,464 | 81 | 0 | Passed |
| Java | 47,449 | 303 | 0 | Passed |
| franz-go | 47,736 | 0 | 0 | Passed |
| kafka-go | 37,327 | 66 | 15 | Passed |
| Sarama | 46,860 | 884 | 38 | Passed |
| KafkaJS | 47,756 | 0 | 158 | Failed: 4 idempotent records were stored twice |

For that run, KafkaJS's program had been made to send to several partitions at once. KafkaJS retries such a send while some brokers are still answering, and gives their records new sequence numbers.
The same program stored 19 of 30 records twice on Kafka, when one broker stopped while a follower was paused. Two other faults there gave no copy. The program now sends to one partition at a time.

The faults were then run again in three parts, with every check. The first and third had unoptimised gateways with the fixes, on nodes of 90341944. The second ran a0fdabf0.

| Faults | Acknowledged | Result |
|---|---|---|
| The nine of gateways | 242,467 | All eight clients passed, and no send failed |
| One server is paused, and then most | 130,504 | All eight passed |
| Servers and coordinators are killed in turn, all servers are killed, most coordinators are paused, and `long_outage` | | **Failed, so no record was judged.** Every client went on after the first four, but kafka-python's producers didn't after the last |

In that outage of 130 s, kafka-python's batches expired, and its request for a new producer id timed out, which it takes as fatal. It then failed every send aloud. It had gone on in the first run.
A gateway answers in order, so that request can wait behind batches for their 30 s. On Kafka the same producer went on after all three brokers had been paused for 160 s, in one run. That fault differs, since our gateways still took connections, but this was our bug.

An earlier error for `InitProducerId` wouldn't help, since an open cluster's gateway has the id at once. By reading the code, the cause is the batch ahead of it. kafka-python gives a batch the timeout that it also waits for the answer,
and the gateway answers only when all of that has passed. So the client gives up first, and fails every request on the connection. It now answers 2 s sooner, and the look-up of the topic counts against that time too.

All eight clients were later taken through those five faults again, on an optimised ebff6e3a, in one run of 11 minutes. All passed, with 179,990 acknowledged records. kafka-python failed 262 sends aloud, and went on after `long_outage`.
The other eleven faults were then run in two parts, on an optimised build with [the change to read-ahead](sharing-the-kafka-ports-memory.md#earning-read-ahead). All eight clients passed the seven in which gateways come, go and pause, or servers pause.

### A batch that waited behind a cut

**The four cuts failed.** kafka-go's batch of three records was stored again after newer ones. Its gateway had been cut off from everything just before it sent the batch to the primary. The batch timed out and was retried elsewhere, but it stayed in the gateway's kernel, which delivered it when the cut healed.
The lease was still open, and a producer that isn't idempotent has a new writer id on each connection, so the primary took it. Kafka fences a leader that is cut off. librdkafka with timeouts of 10 s showed the same in both of two runs, as `a b c b d`.

A gateway's connections for appends now have no linger, so closing one drops what it hasn't delivered, and a batch that times out closes its connection if the primary is silent. librdkafka then gave `a b c d` in both of two runs, and all eight clients passed the four cuts, on an unoptimised build. The simulator's network can do the same, for the story `a_batch_that_was_stuck_behind_a_cut_…`.

| Option, all reasoned | Why it lost |
|---|---|
| No linger on any client's connections | A reset is sent only once, so under loss servers would keep dead connections. Other writers' sequence numbers already make a late request harmless |
| `TCP_USER_TIMEOUT` | It would have to be under 5 s, and it also ends a connection whose server is only slow to read |
| A deadline in the append, which the primary checks | It would also cover a gateway that is paused during the cut, and a proxy. But it changes the protocol, and rests on two machines' clocks |

## What held

| Experiment | Size | Result |
|---|---|---|
| The matrix's load while every node rolls from 0.3.0, back and forward, and the upgrade is finalized, with servers and gateways killed between | 8 clients, 217,000 acknowledged records | Nothing was missed or reordered, and no send failed. Uncommitted records came again for kafka-go (54), Sarama (42) and KafkaJS (40) |
| Random kills, stops and pauses of gateways, servers and coordinators. Five idempotent librdkafka producers with every codec and skewed clocks, and four native writers, fill two narrow and two wide partitions, whose widths change | 4 runs, 155 faults, 251,450 sends. The last had the fixes | All were acknowledged and stored once, in order |
| Meanwhile, readers start anywhere, and in three runs retention overtakes them | 292 reads, 1,200,211 deliveries | None skipped in silence. 44 were out of range, each below the start that was next looked up |
| Meanwhile, `latest`, searches by time, and commits in both directions | 1,256, 1,251 and 11,941 | Every answer fitted the history. A look-up for which librdkafka gave its own -1001 wasn't judged. The judge took two such starts for 0, and so flagged searches that had passed only trimmed records |
| In one of those runs, TLS and `token renew --retire` | 18 renewals | No send failed. 27 commits and 52 look-ups got retriable errors, beside that run's 38 faults |
| `token renew` under two Java producers and a group of two, which is now a test | 3 renewals | No send or commit failed, nobody joined again, and no record came twice |
| Topics are deleted, moved, remade and grown under running clients | 8 clients, on one partition and on three | See the faults above. Otherwise each group got everything or stopped aloud, but for unread records of a deleted topic |
| The same 72 checks against Kafka and Tallyfs: null and empty fields, codecs, searches, resets with Kafka's tool, names and sizes | | They differed only as the guide says, and in that we refuse searches for the highest timestamp and the local start, and take both `a.b` and `a_b` |
| MirrorMaker on a standalone worker | 8 topics of 2,500 records | All records came. Five topics kept their retention |

These cost time, or need a user:

- The three mirrored topics with `max.message.bytes`, a limit on timestamps or compaction were refused, with a warning in MirrorMaker's log. They then got no config at all. Its checkpoints' topic is refused too, since that is compacted.
- `consumer seek` doesn't move a member that has stopped in an ended topic and commits nothing more. librdkafka, franz-go, kafka-python and aiokafka had to be restarted.
- A consumer can create a topic again, with one partition, between its removal and its creation. Java's group then stalled for over a minute, committing to partitions that had gone.
- On a wide file, a producer that awaits each record sends about one a second.

## Replaced tests

| Test | Change |
|---|---|
| `test_clients_on_their_defaults_miss_nothing_and_store_no_idempotent_record_twice` | One of its three partitions is wide during the faults, and has native writers. It has two more faults and three more checks. It fills each topic by a count of records, since kafka-go's one producer never reached the retention |
| KafkaJS's producer in that test | It sends all the waiting records of one partition together, where it sent one at a time |
| `kafka-resets`' case `latest` | The pause ends after 15 s, the producers have their metadata beforehand, and Tallyfs has nine servers |
