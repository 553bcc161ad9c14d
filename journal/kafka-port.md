# The Kafka port: topics, gateways and fetches

[Idempotence](kafka-idempotence.md) has a page of its own. This one has the other decisions.

## No gateway owns a partition

Kafka's clients want one leader for each partition. Any gateway can serve any file, so the metadata names one by rendezvous hashing over the gateways that have registered with the leader.
The hash includes the client's address, so the producers of one busy partition spread over all gateways. A new leader's list only adds gateways until all have had time to register, since each change moves clients and groups.

## A fetch keeps its read open

Opening a reader for each fetch would cost a look-up at the leader and a search of a chunk each time. So each connection keeps a follower for each partition, with up to 2 MiB ready. A follower that has caught up reserves no memory. [Shared windows](sharing-the-kafka-ports-memory.md) have since replaced those followers.
Kafka's own batches go back as they were stored. Duplicates and leaps leave holes in the numbers, and a transaction marker leads a consumer past one, so that its lag reaches zero.

## A replaced topic gave a wrong answer

An independent check removed a topic's file and wrote it again, under a consumer that was at offset 5. The consumer went on from offset 5 of the new file, and so skipped its first records in silence.

The first fix had each connection remember which file each partition was. That missed a consumer that also reconnected, so [a name's files now have separate offsets](bugs/W240-a-replaced-topic-and-a-new-connection.md).

## A producer wrote to a file that had been moved away

An independent check rotated a topic with two renames. A connected producer was then acknowledged in the old file, which no consumer of the topic reads. Gateways cache a name for a second, and longer if the leader is slow.

Asking the leader before each batch would double a produce's round trips, and stop producers during elections. So the lease now stands for the name: a rename hands over the leases of any moved file that has Kafka producers, and waits for them to end,
and a gateway confirms the name whenever it begins on a lease. That adds one call to the leader for each session. An idempotent producer that arrives in the new file in mid-sequence gets `UNKNOWN_PRODUCER_ID`, and begins a new epoch.
At first the gateway gave a retriable error before that one. librdkafka then took the second as fatal, so now it comes first whenever none of the batches is stored.

## A consumer stops at a loss

At first a consumer passed an accepted loss, or a pack that can't be decoded, with only a line in the gateway's log. Native readers stop there, so that was a wrong answer.

| Option | Verdict |
|---|---|
| `OFFSET_OUT_OF_RANGE` | By default the client jumps to the end, which loses more |
| An error only at the gap's first offset, so that seeking one further passes it | A consumer that had read some of the records before they were lost is already inside the gap, and wouldn't be told |
| `CORRUPT_MESSAGE`, which Kafka sends for a damaged log | franz-go's table marks it as retriable, and that client keeps such errors from its user |
| **`INVALID_RECORD` at every offset of the gap** | Chosen. Clients report it and keep their place. A fetch's reply has no room for text, so the log says where to go on |

## A lost wake-up after a failover

A story stalled for 1.03 s once an extra log entry had shifted its timing. A producer's new session waits for the old lease to settle, and the leader woke such waiters only when the file's next number rose.
If all the lease's records had numbers already, the request sat out its whole long poll. Any change in the unsettled leases now wakes it.

## Eight clients through faults

`test_kafka_matrix.py` passed one run with all eight clients and all 14 of its faults, on an unoptimized build. It took 21 minutes, and had 180,645 acknowledgements.
Its retention goes by size, and its producers stay within a window of their group's commits. With retention by age, a slow machine could have made a trim look like a skip.

Two independent tests saw a consumer get one `INVALID_REQUEST` from a gateway of 0.2.0 that was left running after finalizing, and miss nothing. That is how the old program passes on "upgrade this program".
We left it, since the only other refusal that it understands would make its native followers wait in silence.
