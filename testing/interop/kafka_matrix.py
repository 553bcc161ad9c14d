"""Runs one kind of Kafka client on a topic of its own, and records all that its processes say.

kafka-clients/matrix/README.md describes the programs.
"""

import base64
import collections
import contextlib
import json
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import IO, NamedTuple

from harness import running
from kafka_clients import JVM_FLAGS, installed
from private_network import PrivateNetwork

PYTHON_CLIENTS = ["librdkafka", "kafka-python", "aiokafka"]
CLIENTS = [*PYTHON_CLIENTS, "java", "franz-go", "kafka-go", "sarama", "kafkajs"]
IDEMPOTENT_BY_DEFAULT = {"java", "franz-go", "kafka-python"}
RECORD_BYTES = 2000


def command_of(client: str) -> list[object]:
    if client in PYTHON_CLIENTS:
        return [sys.executable, "-u", Path(__file__).parent / f"kafka-clients/matrix/python/with_{client.replace('-', '_')}.py"]
    built = installed("matrix")
    if client == "java":
        return ["java", *JVM_FLAGS, "-Xmx192m", "-cp", f"{built}/java:{built}/java/*", "Client"]
    return ["node", built / "node/client.js"] if client == "kafkajs" else [built / "go-clients", client]


class Delivery(NamedTuple):
    partition: int
    offset: int
    # The group is known to have committed this offset by then.
    committed: int


class Load:
    """The topic and the group have the client's name. A record's key is its producer's role and a count."""

    def __init__(self, network: PrivateNetwork, client: str, bootstrap: str, logs: Path) -> None:
        self.client, self.bootstrap, self.logs = client, bootstrap, logs
        self.command = [*network.inside, *command_of(client)]
        self.sent = dict.fromkeys(["default"] if client == "kafka-go" else ["default", "idempotent"], 0)
        self.sent_max = self.sent.copy()
        self.send_interval = 0.002
        self.said: dict[str, list[list[str]]] = collections.defaultdict(list)
        self.committed: dict[int, int] = {}
        self.deliveries_by_process: list[list[Delivery]] = []
        # For each acknowledged key, its producer's count of records at that moment.
        self.sent_by_ack: dict[str, int] = {}
        self.ended = threading.Event()

    @contextlib.contextmanager
    def started(self) -> Iterator["Load"]:
        threads = [threading.Thread(target=self.supervise, args=[role]) for role in ["consume", "consume", *self.sent]]
        for thread in threads:
            thread.start()
        try:
            yield self
        finally:
            self.ended.set()
            for thread in threads:
                thread.join()

    def is_idempotent(self, key: str) -> bool:
        return not key.startswith("default") or self.client in IDEMPOTENT_BY_DEFAULT

    def append_natively(self, network: PrivateNetwork, partition: int, writer: str, count: int) -> None:
        """Its acknowledgements give no offset."""
        done = sum(words[0].startswith(f"{writer}:") for words in self.said["ack"].copy())
        keys = [key_of(writer, done + nth) for nth in range(count)]
        lines = "".join(json.dumps({"key": encoded(key.encode()), "data": encoded(random_value().encode())}) + "\n" for key in keys)
        network.run("append", f"/queues/{self.client}/{partition}", "--format", "json", "--producer", writer, input=lines)
        self.said["ack"].extend([key, str(partition), "-1"] for key in keys)

    def places(self, verb: str) -> set[tuple[int, int, str]]:
        """The partition, offset and key of each record for which a program has said `ack`, or `got`."""
        return {(int(partition), int(offset), key) for key, partition, offset in self.said[verb].copy()}

    def supervise(self, role: str) -> None:
        """A program that ends is started again."""
        argv = [*self.command, role, self.bootstrap, self.client]
        with (self.logs / f"{self.client}-{role}.log").open("a") as log:
            while not self.ended.is_set():
                options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log, "text": True, "bufsize": 1}
                with contextlib.suppress(BrokenPipeError), running(argv, **options) as process:
                    feeder = threading.Thread(target=self.feed, args=[process, role])
                    listener = threading.Thread(target=self.listen, args=[process.stdout])
                    feeder.start()
                    listener.start()
                    while not self.ended.wait(1) and process.poll() is None:
                        pass
                    process.kill()
                    feeder.join()
                    listener.join()

    def listen(self, output: IO[str]) -> None:
        deliveries: list[Delivery] = []
        self.deliveries_by_process.append(deliveries)
        for line in output:
            # A kill can cut the last line short.
            if line.endswith("\n") and (words := line.split()):
                self.said[words[0]].append(words[1:])
                if words[0] == "ack":
                    self.sent_by_ack[words[1]] = self.sent[words[1].partition(":")[0]]
                elif words[0] == "got":
                    partition, offset = map(int, words[2:])
                    deliveries.append(Delivery(partition, offset, self.committed.get(partition, 0)))

    def feed(self, process: subprocess.Popen[str], role: str) -> None:
        with contextlib.suppress(BrokenPipeError):
            while role in self.sent and process.poll() is None and not self.ended.wait(self.send_interval):
                if self.sent[role] < self.sent_max[role]:
                    self.sent[role] += 1
                    print(key_of(role, self.sent[role]), random_value(), file=process.stdin)


def random_value() -> str:
    return encoded(os.urandom(RECORD_BYTES * 3 // 4))


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


def key_of(role: str, count: int) -> str:
    return f"{role}:{count:06}"
