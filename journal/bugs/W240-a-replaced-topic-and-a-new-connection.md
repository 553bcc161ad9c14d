# W240: A Kafka consumer that reconnects as its topic is replaced skips records (open)

## How it showed

It is what is left of [the fault that an independent check found](../kafka-port.md#a-replaced-topic-gave-a-wrong-answer). The consumer goes on from its old offset in the new file, if that file has already grown so far.

## Cause

Only a connection remembers which file a topic was. The versions of Fetch that we serve name a topic, and carry no id for it.

## What would fix it

Serving Fetch 13, whose topic ids could be the files' ids, would tell the newer clients.

## Test

    cargo test --workspace --test stories reconnects_as_its_topic_is_replaced

It is marked as expected to fail.
