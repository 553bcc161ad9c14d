"""Unmodified Kafka clients, which `cargo xtask test interop` installs under target/kafka."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, Message, Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic
from harness import ROOT, TIMEOUT, Cluster, eventually, missing

INSTALLED = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "kafka"
# With these, a short-lived JVM takes about one core.
JVM_FLAGS = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]

Settings = dict[str, Any]


def installed(name: str) -> Path:
    if not (INSTALLED / name).exists():
        missing(f"{INSTALLED / name} isn't installed")
    return INSTALLED / name


def java_tool(name: str, *arguments: object, classes: Path | None = None) -> list[str]:
    """The command line of one of Kafka's own tools, as its script in Kafka's bin/ would run it."""
    flags = [*JVM_FLAGS, "-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
    class_path = f"{installed('tools')}/*" + (f":{classes}" if classes else "")
    return ["java", *flags, "-cp", class_path, f"org.apache.kafka.tools.{name}", *map(str, arguments)]


def output_of(argv: Iterable[object], input: bytes = b"") -> bytes:
    return subprocess.run([str(word) for word in argv], input=input, stdout=subprocess.PIPE, check=True, timeout=2 * TIMEOUT).stdout


def write_properties(path: Path, settings: Settings) -> Path:
    path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    return path


def create_topic(settings: Settings, name: str, partitions: int) -> None:
    admin = AdminClient(settings)
    admin.create_topics([NewTopic(name, partitions)])[name].result(TIMEOUT)


def produce(settings: Settings, topic: str, records: Iterable[Settings]) -> list[Message]:
    """Sends records with librdkafka, and gives its report on each."""
    producer = Producer(settings)
    reports: list[Message] = []
    for record in records:
        producer.produce(topic, on_delivery=lambda _, report: reports.append(report), **record)
    assert producer.flush(TIMEOUT) == 0
    return reports


@contextlib.contextmanager
def consumer(settings: Settings, group: str, *topics: str) -> Iterator[Consumer]:
    with contextlib.closing(Consumer({"group.id": group, "auto.offset.reset": "earliest", **settings})) as member:
        if topics:
            member.subscribe(list(topics))
        yield member


def take(member: Consumer, count: int) -> list[Message]:
    """The next records, or errors in their place."""
    return [eventually("a record comes", lambda: member.consume(1, 1))[0] for _ in range(count)]


def places(cluster: Cluster, group: str, *flags: object) -> list[tuple[int, int]]:
    """The place and the lag that `tallyfs consumer list` shows on each of a group's partitions."""
    listed = json.loads(cluster.run(*flags, "consumer", "list", "--json"))
    return [(it["place"], it["lag_records"]) for it in listed if it["name"] == group]
