"""The writers. Each has a client of its own: the Python package's, or librdkafka's idempotent producer."""

import itertools
import random
import time
from collections.abc import Callable, MutableSequence
from typing import Protocol

import tallyfs
from confluent_kafka import KafkaError, Message, Producer
from harness import TIMEOUT, Cluster

from .workload import DIRECTORY, Outcome, Workload

BURST_RECORDS_MAX = 9
TICK_S = 0.01


class Writer(Protocol):
    def append(self, data: bytes, /) -> object: ...
    def close(self) -> None: ...


class KafkaWriter:
    def __init__(self, cluster: Cluster, topic: str) -> None:
        self.producer = Producer({"bootstrap.servers": cluster.kafka, "enable.idempotence": True, "log_level": 2})
        self.topic = topic

    def append(self, data: bytes) -> None:
        self.producer.produce(self.topic, data, on_delivery=self._check)
        self.producer.poll(0)

    def close(self) -> None:
        assert self.producer.flush(TIMEOUT) == 0, f"a producer of {self.topic} has unacknowledged records"

    def _check(self, error: KafkaError | None, _: Message) -> None:
        assert error is None, f"a producer of {self.topic} failed: {error}"


def open_writer(cluster: Cluster, workload: Workload, writer: int) -> Writer:
    topic = workload.topic_of[writer]
    if workload.uses_kafka(writer):
        return KafkaWriter(cluster, topic)
    return tallyfs.connect(cluster.addrs).appender(f"{DIRECTORY}/{topic}")


def write(workload: Workload, writers: dict[int, Writer], counts: MutableSequence[int], is_over: Callable[[], bool]) -> Outcome:
    """Appends in bursts, on a schedule that waits for no answer. It returns once all that `counts` says is acknowledged."""
    ids = list(writers)
    rng = random.Random(f"{workload.seed} {ids[0]}")
    cumulative_rates = list(itertools.accumulate(workload.rates[writer] for writer in ids))
    outcome = Outcome(f"writers from {ids[0]}")
    began = time.monotonic()
    while not is_over():
        while outcome.records < (time.monotonic() - began) * cumulative_rates[-1]:
            [writer] = rng.choices(ids, cum_weights=cumulative_rates)
            for _ in range(rng.randint(1, BURST_RECORDS_MAX)):
                record = workload.record(writer, counts[writer])
                writers[writer].append(record)
                counts[writer] += 1
                outcome.records += 1
                outcome.payload_bytes += len(record)
        time.sleep(TICK_S)
    for out in writers.values():
        out.close()
    return outcome
