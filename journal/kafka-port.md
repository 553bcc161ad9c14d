# The Kafka port: topics, gateways and fetches

[Idempotence](kafka-idempotence.md) has a page of its own. This one has the other decisions.

## No gateway owns a partition

Kafka's clients want one leader for each partition. Any gateway can serve any file, so the metadata names one by rendezvous hashing over the gateways that have registered with the leader.
The hash includes the client's address, so the producers of one busy partition spread over all gateways. A new leader's list only adds gateways until all have had time to register, since each change moves clients and groups.

## A fetch keeps its read open

Opening a reader for each fetch would cost a look-up at the leader and a search of a chunk each time. So each connection keeps a follower for each partition, with up to 2 MiB ready. A follower that has caught up reserves no memory.
Kafka's own batches go back as they were stored. Duplicates and leaps leave holes in the numbers, and a transaction marker leads a consumer past one, so that its lag reaches zero.

## A replaced topic gave a wrong answer

An independent check removed a topic's file and wrote it again, under a consumer that was at offset 5. The consumer went on from offset 5 of the new file, and so skipped its first records in silence.

The first fix had each connection remember which file each partition was. That missed a consumer that also reconnected, so [a name's files now have separate offsets](bugs/W240-a-replaced-topic-and-a-new-connection.md).

## What a consumer isn't told

Kafka has no error that reports a gap and lets a consumer go on from just beyond it. `OFFSET_OUT_OF_RANGE` would send it to the end by default, which loses more. So a consumer passes an accepted loss, or a pack that can't be decoded, and only the gateway's log says so.
