"""librdkafka at a gap in a topic's offsets."""

import json
import time

import tallyfs
from confluent_kafka import KafkaError, TopicPartition
from harness import eventually
from kafka_clients import consumer, places, take

RECORDS = [b"%d" % it for it in range(20)]


def fill_until_a_gap_is_last(cluster):
    """Gives a topic whose last record was stored twice, which a failover nearly always does."""
    fs = tallyfs.connect(cluster.addrs)
    for topic in (f"t{it}" for it in range(20)):
        with fs.appender(path := f"/queues/{topic}") as appender:
            for record in RECORDS[:-1]:
                appender.append(record).result()
            with cluster.paused(cluster.replicas(path)[-1]):
                appender.append(RECORDS[-1]).result()
        if fs.numbers(path).stop > len(RECORDS):
            return topic
    raise AssertionError("no failover stored a record twice")


def chunks_of(cluster, path):
    return json.loads(cluster.run("locate", path, "--json"))["chunks"]


def open_replicas(cluster, path):
    return [addr for chunk in chunks_of(cluster, path) if chunk["open"] for addr in chunk["replicas"]]


def test_closing_commits_past_no_unread_record_and_the_end_is_still_reached(doomed):
    topic = fill_until_a_gap_is_last(doomed)
    settings = {"bootstrap.servers": doomed.kafka, "enable.partition.eof": True}
    with consumer(settings, "g", topic) as member:
        assert [it.value() for it in take(member, 3)] == RECORDS[:3]
        # The client fetches to the end meanwhile. Nothing shows that without taking the records before it.
        time.sleep(2)
    assert [place for place, _ in places(doomed, "g")] == [3]
    with consumer(settings, "g", topic) as member:
        *rest, end = take(member, len(RECORDS) - 2)
    assert ([it.value() for it in rest], end.error().code()) == (RECORDS[3:], KafkaError._PARTITION_EOF)


def test_a_group_that_has_read_everything_is_not_overtaken_by_a_trim_of_the_gap(doomed):
    topic = fill_until_a_gap_is_last(doomed)
    fs, path = tallyfs.connect(doomed.addrs), f"/queues/{topic}"
    settings = {"bootstrap.servers": doomed.kafka, "enable.partition.eof": True}
    with consumer(settings, "g", topic) as member:
        take(member, len(RECORDS) + 1)
        assert member.get_watermark_offsets(TopicPartition(topic, 0), timeout=30) == (0, len(RECORDS))
    eventually("the group has no lag", lambda: places(doomed, "g") == [(len(RECORDS), 0)])

    # The next record must be in another chunk, so that a trim can take the whole gap.
    with doomed.paused(secondary := doomed.replicas(path)[-1]):
        eventually("the lease fails", lambda: secondary not in open_replicas(doomed, path))
    with fs.appender(path) as appender:
        offset = appender.append(b"new").result()

    def has_trimmed():
        """A trim is refused until the failover's window has been judged."""
        doomed.run("trim", path, "--before", str(offset), "--yes", check=False)
        return len(chunks_of(doomed, path)) == 1

    eventually("the gap is trimmed", has_trimmed)
    with consumer({**settings, "auto.offset.reset": "latest"}, "g", topic) as member:
        assert [it.value() for it in take(member, 1)] == [b"new"]
