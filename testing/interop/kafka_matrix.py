"""Runs one kind of Kafka client on a topic of its own, and records all that its processes say.

kafka-clients/matrix/README.md describes the programs.
"""

import base64
import collections
import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import IO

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


class Load:
    """The topic and the group have the client's name. A record's key is its producer's role and a count."""

    def __init__(self, network: PrivateNetwork, client: str, bootstrap: str, logs: Path) -> None:
        self.client, self.bootstrap, self.logs = client, bootstrap, logs
        self.command = [*network.inside, *command_of(client)]
        self.sent = dict.fromkeys(["default"] if client == "kafka-go" else ["default", "idempotent"], 0)
        self.sent_max = self.sent.copy()
        self.send_interval = 0.002
        self.said: dict[str, list[list[str]]] = collections.defaultdict(list)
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
        return key.startswith("idempotent") or self.client in IDEMPOTENT_BY_DEFAULT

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
        for line in output:
            # A kill can cut the last line short.
            if line.endswith("\n") and (words := line.split()):
                self.said[words[0]].append(words[1:])

    def feed(self, process: subprocess.Popen[str], role: str) -> None:
        with contextlib.suppress(BrokenPipeError):
            while role in self.sent and process.poll() is None and not self.ended.wait(self.send_interval):
                if self.sent[role] < self.sent_max[role]:
                    self.sent[role] += 1
                    value = base64.b64encode(os.urandom(RECORD_BYTES * 3 // 4)).decode()
                    print(key_of(role, self.sent[role]), value, file=process.stdin)


def key_of(role: str, count: int) -> str:
    return f"{role}:{count:06}"
