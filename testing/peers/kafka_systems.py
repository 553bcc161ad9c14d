"""Kafka and Tallyfs on loopback, behind one interface. A broker of Tallyfs is a gateway."""

import abc
import argparse
import json
import os
import re
import runpy
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

HARNESS = runpy.run_path(str(Path(__file__).resolve().parent / "run"))
HOST = HARNESS["HOST"]
BROKERS = [f"broker{nth}" for nth in range(4)]


class System(abc.ABC):
    """Three brokers run once `begin` has returned, and the fourth can be added."""

    def __init__(self, classpath: str) -> None:
        self.cluster = HARNESS["Cluster"](classpath)
        self.dir: Path = self.cluster.dir
        self.ports: dict[str, int] = {name: self.cluster.port() for name in BROKERS}
        self.bootstrap = ",".join(f"{HOST}:{self.ports[name]}" for name in BROKERS[:3])
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    @abc.abstractmethod
    def begin(self) -> None: ...

    @abc.abstractmethod
    def launch(self, name: str) -> subprocess.Popen[bytes]: ...

    @abc.abstractmethod
    def widen(self, topic: str) -> None:
        """Only on a wide file does a search for the end wait for a seal."""

    @abc.abstractmethod
    def replicas(self, topic: str, leader: str) -> list[int]:
        """The ids of three processes that take a topic's appends, with the one that orders them first. Clients send to `leader`."""

    def move_away(self, topic: str) -> bool:
        """Ends a topic and keeps its records, if the system can."""
        return False

    @abc.abstractmethod
    def lose(self, value: bytes, send: Callable[[], None]) -> None:
        """Calls `send`, and then has every replica lose the record with that value."""

    def start(self, *names: str) -> None:
        self.running |= {name: self.launch(name) for name in names}
        for name in self.ports.keys() & names:
            self.cluster.await_port(self.ports[name], self.running[name])

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.running[name].send_signal(how)
            self.running.pop(name).wait()

    def broker_at(self, port: int) -> str:
        return next(name for name, its in self.ports.items() if its == port)

    def copy_directories(self, source: Path, target: Path) -> None:
        """Does so while everything is stopped."""
        names = list(self.running)
        self.stop(*reversed(names))
        for name in (name for name in names if (source / name).is_dir()):
            shutil.rmtree(target / name, ignore_errors=True)
            target.mkdir(exist_ok=True)
            subprocess.run(["cp", "-a", source / name, target], check=True)
        self.start(*names)

    def close(self) -> None:
        self.cluster.stop()


class Kafka(System):
    def __init__(self) -> None:
        HARNESS["SERVER_JVM"][:] = ["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        super().__init__(HARNESS["build"]("kafka"))

    def begin(self) -> None:
        unused = {"writers": 0, "clients": 0, "payload": "random", "retain": 0, "detect_s": 0}
        settings = argparse.Namespace(peer="kafka-nofsync", server_set=["offsets.topic.num.partitions=1"], **unused)
        brokers, controller, _ = HARNESS["kafka"](self.cluster, settings, list(self.ports.values()))
        self.running = {"controller": controller} | dict(zip(BROKERS, brokers, strict=True))
        self.stop(BROKERS[3], how=signal.SIGKILL)
        for name in BROKERS[:3]:
            self.cluster.await_port(self.ports[name], self.running[name])

    def launch(self, name: str) -> subprocess.Popen[bytes]:
        process: subprocess.Popen[bytes] = self.cluster.java(name, "kafka.Kafka", self.dir / f"{name}.properties")
        return process

    def widen(self, topic: str) -> None:
        """A partition has only one leader."""

    def lose(self, value: bytes, send: Callable[[], None]) -> None:
        """The record's whole segment goes."""
        send()
        self.stop(*BROKERS[:3])
        for segment in [path for path in self.dir.glob("broker*/**/*.log") if value in path.read_bytes()]:
            for path in segment.parent.glob(f"{segment.stem}.*"):
                path.unlink()
        self.start(*BROKERS[:3])

    def replicas(self, topic: str, leader: str) -> list[int]:
        return [self.running[name].pid for name in sorted(BROKERS[:3], key=lambda name: name != leader)]


class Tallyfs(System):
    def __init__(self, binary: Path, earlier: Path | None = None) -> None:
        """With `earlier`, that release runs until it has lost a record, and is then upgraded."""
        super().__init__("")
        self.binary, self.latest, self.manifest = earlier or binary, binary, self.dir / "cluster/cluster.json"

    def begin(self) -> None:
        self.start("cluster", *BROKERS[:3])
        time.sleep(5)

    def launch(self, name: str) -> subprocess.Popen[bytes]:
        if name == "cluster":
            self.manifest.unlink(missing_ok=True)
            argv = ["dev", "--dir", str(self.manifest.parent), "--coordinators", "1", "--servers", "9", "--chunk-size", "1MiB"]
        else:
            # Another root keeps out the gateway that `dev` starts.
            argv = ["gateway", "--listen", f"{HOST}:0", "--kafka", f"{HOST}:{self.ports[name]}", "--kafka-root", "/topics"]
            argv += ["--cluster", json.loads(self.manifest.read_text())["cluster"]]
        with open(self.dir / f"{name}.err", "a") as log:
            environment = os.environ | {"TALLYFS_LAUNCHER": str(os.getpid())}
            process = subprocess.Popen([self.binary, *argv], stdout=log, stderr=log, env=environment)
        self.cluster.processes.append(process)
        while not self.manifest.exists() and process.poll() is None:
            time.sleep(0.1)
        return process

    def run(self, *arguments: str, check: bool = True) -> bytes:
        argv = [str(self.binary), "--cluster", json.loads(self.manifest.read_text())["cluster"], *arguments]
        return subprocess.run(argv, stdout=subprocess.PIPE, check=check).stdout

    def lose(self, value: bytes, send: Callable[[], None]) -> None:
        """The coordinator hears of none of the new records before a power cut. That one then rots, and the operator gives it up."""
        nodes = json.loads(self.manifest.read_text())["nodes"]
        time.sleep(2)
        os.kill(next(node["pid"] for node in nodes if node["role"] == "coordinator"), signal.SIGKILL)
        send()
        for node in nodes:
            if node["role"] == "chunkserver":
                os.kill(node["pid"], signal.SIGKILL)
        self.stop(*BROKERS[:3], "cluster")
        for path in self.dir.glob("cluster/server*/**/*"):
            if path.is_file() and (at := path.read_bytes().find(value)) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), value.swapcase(), at)
        self.begin()
        deadline = time.monotonic() + 120
        while not (advice := re.search(r"`tallyfs (repair give-up [^`]*)`", self.run("status", check=False).decode())):
            if time.monotonic() > deadline:
                raise RuntimeError("no alarm says to give the record up")
            time.sleep(1)
        self.run(*advice[1].split(), "--yes")
        time.sleep(10)
        if self.binary != self.latest:
            self.stop(*BROKERS[:3], "cluster")
            self.binary = self.latest
            self.begin()
            self.run("upgrade", "finalize", "--yes")

    def move_away(self, topic: str) -> bool:
        self.run("mv", f"/topics/{topic}", "/moved", "--end-topic")
        return True

    def widen(self, topic: str) -> None:
        self.run("width", f"/topics/{topic}", "--min", "4", "--max", "4")

    def replicas(self, topic: str, leader: str) -> list[int]:
        chunk = [chunk for chunk in json.loads(self.run("locate", f"/topics/{topic}", "--json"))["chunks"] if chunk["open"]][-1]
        pids = {node["addr"]: node["pid"] for node in json.loads(self.manifest.read_text())["nodes"]}
        return [pids[addr] for addr in sorted(chunk["replicas"], key=lambda addr: addr != chunk["primary"])]
