# W240: A Kafka consumer that reconnects as its topic is replaced skips records

## How it showed

It is what is left of [the fault that an independent check found](../kafka-port.md#a-replaced-topic-gave-a-wrong-answer). The consumer goes on from its old offset in the new file, if that file has already grown so far.

## Cause

Only a connection remembers which file a topic was. The versions of Fetch that we serve name a topic, and carry no id for it.

## Options

These were weighed from the protocol and from what we know of the clients. Only the last was built.

| Option | Why not |
|---|---|
| Topic ids (Fetch 13) | An id guards one request. A client that has refreshed its metadata may send the new id with its old offset, and older clients send none |
| A leader epoch for each file, with OffsetForLeaderEpoch | It would move Java, franz-go and newer librdkafka to the new file's start. It does nothing for older clients, or for a program that stores bare offsets, as Spark's checkpoints do |
| Numbering a new file on from its predecessor | Native files would stop beginning at 0, and a file that is moved into place has its numbers already |
| Bits of the file's id in every offset | It needs no state, but no offset would ever equal its record's number |
| **A base for each file, above every offset that its name has had** | Chosen |

A bare offset is all that some consumers keep, so only a scheme that never reuses one can tell them all.

## Fix

The catalog gives each file a range of offsets when a gateway first looks it up under a name (K5). A name's first file has the base 0, so offsets equal numbers unless a topic has been replaced.
Bases are multiples of 10¹², so the number can still be read off, and 9,000 replacements stay exact in a double. Beginning just past the old file's end would be wrong: a gateway that is cut off from the leader
can go on serving a renamed file, which goes on growing. The connections' memory of files is gone.

An old offset gets `OFFSET_OUT_OF_RANGE`. Serving the new file's start instead would suit `auto.offset.reset=latest` better, but would hide that the consumer may have missed the old file's end.

The same change closed a second way to skip: a member could commit its old offset to the new file, and its successor began there. Such a commit now counts as the new file's start.

## Cost

A topic's first look-up takes one log entry. A topic that is made again doesn't begin at 0, as it does in Kafka. A loss of the coordinators' history can lose ranges with it.

## Test

    cargo test --workspace --test stories kafka_replaced_topics
