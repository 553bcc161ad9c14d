"""What large or faulty batches cost a gateway, and other clients."""

import contextlib
import json
from pathlib import Path

import pytest
import wire
from confluent_kafka import KafkaError, TopicPartition
from faulty_packs import append_faulty_pack
from harness import Cluster, eventually
from kafka_clients import consumer, produce, take

VALUE = b"x" * (15 << 20)


def test_readers_of_a_record_that_is_large_unpacked_are_charged_for_it():
    with Cluster.start() as cluster, cluster.another_gateway("--memory", "256MiB") as gateway:
        settings = {"bootstrap.servers": cluster.kafka}
        large = {**settings, "compression.type": "zstd", "message.max.bytes": 16 << 20}
        assert not any(it.error() for it in produce(large, "large", [{"value": VALUE}] * 4))
        for query in ["format=raw", "at=0"]:
            with contextlib.ExitStack() as unread:
                statuses = [unread.enter_context(gateway.get(f"/queues/large?{query}")).status for _ in range(24)]
            assert set(statuses) & {429, 503}, statuses
            eventually("the memory is free", lambda: gateway.get("/queues/large?at=0&format=raw").read() == VALUE)
        with consumer(settings, "large") as member:
            member.assign([TopicPartition("large", 0)])
            assert all(it.value() == VALUE for it in take(member, 4))


def test_idle_tails_are_no_longer_charged_for_their_last_record():
    with Cluster.start() as cluster, cluster.another_gateway("--memory", "256MiB") as gateway, contextlib.ExitStack() as idle:
        large = {"bootstrap.servers": cluster.kafka, "compression.type": "zstd", "message.max.bytes": 16 << 20}
        assert not produce(large, "large", [{"value": VALUE}])[0].error()

        def follow():
            tail = idle.enter_context(gateway.get("/queues/large?format=raw&from=0&follow=true"))
            return tail.status == 200 and tail.read(len(VALUE)) == VALUE

        for _ in range(12):
            # The lease lapses after a minute, which would free the charges anyway.
            eventually("another tail gets the record", follow, 30)


def test_a_batch_is_not_unpacked_for_a_token_that_may_only_read():
    with Cluster.start(flags=["--secure"]) as cluster:
        keys = Path(cluster.nodes[0]["dir"]).parent / "credentials"
        as_operator = ["--credentials", keys / "operator.pem"]
        cluster.run(*as_operator, "append", "/queues/guarded", input=b"x")
        made = json.loads(cluster.run(*as_operator, "token", "create", "--json", "--rights", "read", "--path", "/queues"))
        settings = {"bootstrap.servers": cluster.kafka, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN"}
        settings |= {"ssl.ca.location": str(keys / "ca.pem"), "sasl.username": "token", "sasl.password": made["token"]}
        settings |= {"compression.type": "zstd", "message.max.bytes": 32 << 20}
        # Unpacking it would give MSG_SIZE_TOO_LARGE.
        assert produce(settings, "guarded", [{"value": 2 * VALUE}])[0].error().code() == KafkaError.TOPIC_AUTHORIZATION_FAILED


def test_one_writers_faulty_pack_stops_no_consumer():
    with Cluster.start() as cluster:
        cluster.run("append", "/queues/faulty", input=b"before")
        with pytest.raises(wire.Refused, match="writer is faulty"):
            append_faulty_pack(cluster, None, "/queues/faulty")
        cluster.run("append", "/queues/faulty", input=b"after")
        with consumer({"bootstrap.servers": cluster.kafka}, "faulty", "faulty") as member:
            assert [it.value() for it in take(member, 2)] == [b"before", b"after"]
