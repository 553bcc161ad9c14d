"""The steps of `make_released_cluster.py` for what releases have stored since 0.2.0. Each returns what a test expects."""

from typing import TYPE_CHECKING

from confluent_kafka import Consumer, Producer
from harness import TIMEOUT, eventually

if TYPE_CHECKING:
    from make_released_cluster import Maker


def packs(maker: "Maker") -> list[str]:
    """Compressed packs of records that have a key."""
    lines = maker.new_lines(2000, 200)
    maker.cluster.run("append", "/features/packed", "--key", "k", "--compression", "zstd", input="\n".join(lines))
    assert maker.cluster.json_lines("cat", "/features/packed", "--format", "json")[-1]["offset"] < 200_000
    return lines


def consumers(maker: "Maker") -> list[str]:
    """A consumer and a pool, each with a batch that it failed. Returns the records that they haven't committed."""
    cluster, path = maker.cluster, "/features/consumed"
    runs = [["single", path], ["pool", path, "--shared", "--batch", "7"]]
    for command, code in [("cat", 0), ("false", 1)]:
        lines = maker.new_lines(20, 40)
        cluster.run("append", path, input="\n".join(lines))
        for run in runs:
            assert cluster.attempt("consume", *run, "--", command).returncode == code
    return lines


def kafka(maker: "Maker") -> list[str]:
    """An idempotent producer's records, of which a group has committed the first 30."""
    lines, settings = maker.new_lines(50, 40), maker.cluster.kafka_settings(maker.tokens["admin"])
    producer = Producer(settings | {"enable.idempotence": True, "compression.type": "lz4"})
    for line in lines:
        producer.produce("topic", line, key="k", headers={"h": "v"}, timestamp=1_700_000_000_000)
    assert producer.flush(TIMEOUT) == 0
    consumer = Consumer(settings | {"group.id": "group", "auto.offset.reset": "earliest", "enable.auto.commit": False})
    consumer.subscribe(["topic"])
    consumer.commit(message=consumer.consume(30, TIMEOUT)[29], asynchronous=False)
    consumer.close()
    return lines


def snapshot(maker: "Maker") -> list[str]:
    """A snapshot that alone holds its file's first chunk."""
    cluster, path, lines = maker.cluster, "/features/pinned", maker.new_lines(25, 100_000)
    cluster.run("append", path, input="\n".join(lines))
    cluster.run("snapshot", "create", path, "kept")
    cluster.run("append", path, input="after the snapshot")
    cluster.run("trim", path, "--before", 1 << 20, "--resend-window", "0s", "--yes")
    assert lines[0] not in cluster.run("cat", path).splitlines()
    return lines


def coded_chunks(maker: "Maker") -> None:
    path = "/features/coded"
    maker.append(path, 25, width=100_000)
    maker.cluster.run("coding", path, "--after", "0s")
    eventually("two chunks are coded", lambda: maker.cluster.coded_chunks(path) >= 2)
