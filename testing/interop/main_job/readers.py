"""The readers, all on their defaults. None allows repeats or gaps, or is opened a second time."""

import contextlib
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import IO

import tallyfs
from harness import Cluster, running
from kafka_clients import consumer, java_tool

from .workload import DIRECTORY, Ledger

POOL_WORKERS = 2
GROUP_MEMBERS = 2
# Stands for the work on a batch. Without it, a consumer would commit after almost every record.
BATCH_WORK_S = 0.2
FULL_BATCH_RECORDS = 100

Loop = Callable[[], None]
"""Runs on a thread of its own, for ever."""
Kind = Callable[[Cluster, Ledger, contextlib.ExitStack], Iterator[Loop]]


def followers(cluster: Cluster, ledger: Ledger, _: contextlib.ExitStack) -> Iterator[Loop]:
    def follow(topic: str) -> None:
        for record in tallyfs.connect(cluster.addrs).read(f"{DIRECTORY}/{topic}", follow=True):
            ledger.take(topic, record.data)

    return (partial(follow, topic) for topic in ledger.workload.topics)


def consumers(cluster: Cluster, ledger: Ledger, _: contextlib.ExitStack) -> Iterator[Loop]:
    def consume(topic: str) -> None:
        for batch in tallyfs.connect(cluster.addrs).consumer("single", f"{DIRECTORY}/{topic}", follow=True):
            for record in batch:
                ledger.take(topic, record.data)
            _finish(batch)

    return (partial(consume, topic) for topic in ledger.workload.topics)


def pools(cluster: Cluster, ledger: Ledger, _: contextlib.ExitStack) -> Iterator[Loop]:
    """A pool has order only within a batch, so a record that comes early waits here for its writer's earlier ones."""
    lock = threading.Lock()
    early: dict[tuple[int, int], bytes] = {}

    def take(topic: str, batch: tallyfs.Batch) -> None:
        newest: dict[int, int] = {}
        for record in batch:
            writer, seq = map(int, record.data.split(b" ", 2)[:2])
            if seq < ledger.next_seqs[writer] or (writer, seq) in early or seq < newest.get(writer, 0):
                ledger.note(writer, f"record {seq} came again, or out of order within its batch")
            newest[writer] = seq
            early[writer, seq] = record.data
            while (due := early.pop((writer, ledger.next_seqs[writer]), None)) is not None:
                ledger.take(topic, due)

    def work(topic: str) -> None:
        for batch in tallyfs.connect(cluster.addrs).consumer("pool", f"{DIRECTORY}/{topic}", shared=True, follow=True):
            _finish(batch)
            with lock:
                take(topic, batch)

    return (partial(work, topic) for topic in ledger.workload.topics for _ in range(POOL_WORKERS))


def librdkafka_group(cluster: Cluster, ledger: Ledger, _: contextlib.ExitStack) -> Iterator[Loop]:
    def member() -> None:
        with consumer({"bootstrap.servers": cluster.kafka, "log_level": 2}, "librdkafka", *ledger.workload.topics) as it:
            while True:
                if (message := it.poll(1)) is not None:
                    assert not message.error(), f"{message.topic()}: {message.error()}"
                    ledger.take(message.topic(), message.value() or b"")

    return (member for _ in range(GROUP_MEMBERS))


def java_group(cluster: Cluster, ledger: Ledger, stack: contextlib.ExitStack) -> Iterator[Loop]:
    def read(output: IO[bytes]) -> None:
        while line := output.readline():
            writer, seq, _, start = line.split(b" ", 3)
            # A page has newlines of its own, and the tool prints one more after each record.
            rest = output.read(max(0, len(ledger.workload.sample(int(writer), int(seq))) + 1 - len(start)))
            ledger.take(None, (line + rest)[:-1])

    flags = ["--bootstrap-server", cluster.kafka, "--group", "java", "--include", "queue.*", "--from-beginning"]
    tool = stack.enter_context(running(java_tool("consumer.ConsoleConsumer", *flags), stdout=subprocess.PIPE))
    yield partial(read, tool.stdout)


def _finish(batch: tallyfs.Batch) -> None:
    if len(batch) < FULL_BATCH_RECORDS:
        time.sleep(BATCH_WORK_S)
    batch.commit()


KINDS: list[Kind] = [followers, consumers, pools, librdkafka_group, java_group]
