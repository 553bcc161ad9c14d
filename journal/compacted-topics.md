# Compacted topics, and what else Kafka's ecosystem needed

**Chosen:** a topic with `cleanup.policy=compact` keeps every record (K9). Distributed Connect, MirrorMaker 2 and Streams all make such topics, and none started without them.

## Keeping everything

| Option, all reasoned | Outcome |
|---|---|
| Rewriting chunks | Digests, ordinals, packs, coded pieces, verdicts and snapshots all assume that records stay put |
| A cleaner that merges old chunks into a file of last values | It frees space, but takes about 2,000 lines, and every native reader must learn of that file |
| Giving the topic a rule that keeps everything | That is a second log entry, so a crash would leave a directory's rule deleting keys. Any later `tallyfs retention` would undo it too |
| **The catalog reads the policy, which comes in the entry that makes the topic** | Chosen. Every trim already passes through `trim_limit` |

A topic's own limits stay stored while it is compacted, since Kafka's tools expect them back. A request that changes both the policy and the limits takes two entries, in the order that keeps more between them.
An undelete of one partition remakes its topic's directory, which at first came back without the policy.

## The mismatches with Kafka 4.4.0

| Case | Outcome |
|---|---|
| A search by time for a record that is stamped ahead, the removal of one partition, Sarama at a clean stop, and an unknown producer in mid-sequence | [Fixed](topics-that-end.md) [earlier](producer-ids-that-belong-to-a-token.md) |
| A timestamp two hours ahead | `message.timestamp.after.max.ms` now works. Its default stays unlimited, as in Kafka 3 and our 0.3.0, since Kafka 4's hour would stop producers that work today |
| A commit beyond the end | Still refused aloud. A group's offset is a native consumer's place, which would pass the next records in silence |
| 300 bytes of metadata in a commit | Still refused aloud. Every consumer is in each coordinator's memory, and costs one unit of the quota on names. Connect, MirrorMaker and Streams stayed below 255 |
| A topic of 300 partitions | Still refused aloud. A topic is made in one log entry, and looked up in one reply. A directory of more files is served as its first 256, so a higher limit would also move existing keys |
| DeleteRecords within a chunk | Still drops only whole chunks, and answers with the true start. Streams uses it only to save space |
| One replica in the metadata | Now three. Made-up brokers would show as offline, so gateways are repeated where fewer than three run |

## What no request can tell

`testing/peers/kafka-resets` has a case for each of the last two entries that were listed as wrong answers.

| Case | Kafka 4.4.0 | Tallyfs |
|---|---|---|
| `remake`: a running kafka-go member is 10 records behind when its topic ends | It missed those, and 3 of the next topic's 10, with no error | It missed those, and none of the next topic's. It got `INVALID_RECORD` once, and went on when it had reconnected |
| `hole`: every replica loses record 12 of 20, and a consumer reads from the start | It passed the loss with no error | It got records 0 to 11, and `INVALID_RECORD` |
| The same, where a consumer seeks to 11 offsets before the end | It got 9 to 11 and 13 to 19, with no error | `INVALID_RECORD` |
| The same two, where 0.3.0 had the loss and was then upgraded and finalized (`--earlier`) | As above | The first got records 0 to 4, and `INVALID_RECORD`. The second got 8 to 11 and 13 to 19, with no error |

Each ran once on real processes, and `remake` twice, with the same counts. Kafka loses the record's segment. Tallyfs has a power cut before its coordinator has heard of record 5, the record rots on all three disks, and the operator runs the `repair give-up` that `status` prints.

kafka-go asks for the earliest offset whenever it connects, and raises its own to that. From there its requests are a new consumer's. Only a lower earliest offset would make it fetch from its old one, and that would stop every new consumer.

A consumer that seeks between [an early leap and its loss](bugs/W440-readers-by-number-passed-a-loss.md#outcome) sends the fetch of one that was stopped at the leap, went on and reconnected. No offset is free at the loss itself, so a stop there could be passed only by skipping a good record, for every consumer and for good.
The lost record never had an offset beyond the leap, so the answer is right by Kafka's own order.
