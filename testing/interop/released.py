"""The secured cluster whose killed directories each release commits to `releases/`.

`make_released_cluster.py` makes it with that release's binary, and `test_released_data.py` starts this build on it.
"""

import contextlib
import http.client
import json
import signal
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fixed_addresses import own_network_if_root, sole_use_of
from harness import TIMEOUT, eventually, running

# The nodes' addresses are part of what they store. No other test uses this loopback address.
HOST = "127.84.70.1"
FIRST_PORT = 7400
COORDINATORS = [f"{HOST}:{port}" for port in range(FIRST_PORT, FIRST_PORT + 3)]
# Erasure coding needs twelve. The cluster of 0.1.0 has only the first five.
SERVERS = [f"{HOST}:{port}" for port in range(7410, 7422)]
SERVERS_WITH_A_SEPARATE_LOG = SERVERS[6:]
GATEWAY = f"{HOST}:7480"
KAFKA = f"{HOST}:7492"


class ReleasedCluster:
    def __init__(self, binary: str, directory: Path, stack: contextlib.ExitStack) -> None:
        self.binary = binary
        self.dir = directory
        self.stack = stack
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        stored = [addr for addr in SERVERS if self.home_of(addr).exists()]
        self.nodes = [*COORDINATORS, *(stored or SERVERS), GATEWAY]

    @classmethod
    @contextlib.contextmanager
    def open(cls, binary: str, directory: Path) -> Iterator["ReleasedCluster"]:
        """Starts nothing, but kills whatever is running when the block ends."""
        with own_network_if_root(), sole_use_of(HOST, FIRST_PORT), contextlib.ExitStack() as stack:
            (directory / "logs").mkdir()
            yield cls(binary, directory, stack)

    def home_of(self, addr: str) -> Path:
        return self.dir / "nodes" / addr.rpartition(":")[2]

    def dirs_of(self, addr: str) -> list[Path]:
        """The first chunkserver has two disks."""
        home = self.home_of(addr)
        if addr in SERVERS:
            return [home / "disk1", home / "disk2"] if addr == SERVERS[0] else [home / "disk1"]
        return [home] if addr in COORDINATORS else []

    def log_of(self, addr: str) -> Path:
        return self.dir / "logs" / addr

    def command(self, *arguments: object, role: str = "operator") -> list[str]:
        login = ["--cluster", ",".join(COORDINATORS), "--credentials", self.dir / f"keys/{role}.pem"]
        return [str(word) for word in [self.binary, *login, *arguments]]

    def start(self, *addrs: str) -> None:
        for addr in addrs:
            role = "coordinator" if addr in COORDINATORS else "chunkserver" if addr in SERVERS else "gateway"
            argv = self.command(role, "--listen", addr, "--threads", 2, role=role)
            for directory in self.dirs_of(addr):
                directory.mkdir(parents=True, exist_ok=True)
                argv += ["--dir", str(directory)]
            if addr in SERVERS:
                argv += ["--rack", f"rack{SERVERS.index(addr) % 3}"]
            if addr in SERVERS_WITH_A_SEPARATE_LOG:
                (self.home_of(addr) / "ssd").mkdir(exist_ok=True)
                argv += ["--log-dir", str(self.home_of(addr) / "ssd")]
            if addr == GATEWAY:
                argv += ["--kafka", KAFKA]
            with self.log_of(addr).open("a") as log:
                self.processes[addr] = self.stack.enter_context(running(argv, stderr=log))

    def kill(self, *addrs: str) -> None:
        """Stops them all first, so that none reacts to another's death."""
        for number in [signal.SIGSTOP, signal.SIGKILL]:
            for addr in addrs:
                self.processes[addr].send_signal(number)
        for addr in addrs:
            self.processes.pop(addr).wait()

    def attempt(self, *arguments: object, input: str = "") -> "subprocess.CompletedProcess[str]":
        argv = self.command(*arguments)
        return subprocess.run(argv, input=input, capture_output=True, encoding="utf-8", timeout=TIMEOUT, check=False)

    def run(self, *arguments: object, input: str = "") -> str:
        ended = self.attempt(*arguments, "--timeout", "100s", input=input)
        assert ended.returncode == 0, f"{arguments}: {ended.stdout[-2000:]}{ended.stderr}"
        return ended.stdout

    def json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def json_lines(self, *arguments: object, input: str = "") -> list[Any]:
        return [json.loads(line) for line in self.run(*arguments, input=input).splitlines()]

    def await_health(self) -> None:
        eventually("the cluster is healthy", lambda: self.attempt("status").returncode == 0)

    def post_batch(self, token: str, path: str, sequence: int, lines: list[str]) -> tuple[list[int], bool]:
        """Sends a numbered batch through the gateway. Returns its offsets, and whether it was taken for a retry."""
        context = ssl.create_default_context(cafile=self.dir / "keys/ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "text/plain",
            "Tallyfs-Producer": "till",
            "Tallyfs-Sequence": str(sequence),
            "Tallyfs-Sequence-Never-Restarts": "true",
        }
        with contextlib.closing(http.client.HTTPSConnection(GATEWAY, context=context, timeout=TIMEOUT)) as connection:
            connection.request("POST", f"/v1/files{path}", "\n".join(lines).encode(), headers)
            response = connection.getresponse()
            body = response.read()
        assert response.status == 200, body
        return json.loads(body)["offsets"], response.getheader("Tallyfs-Repeat") == "true"

    def kafka_settings(self, token: str) -> dict[str, Any]:
        return {
            "bootstrap.servers": KAFKA,
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": str(self.dir / "keys/ca.pem"),
            "sasl.mechanism": "PLAIN",
            "sasl.username": "token",
            "sasl.password": token,
        }

    def has_logged(self, addr: str, line: str) -> bool:
        logs = self.home_of(addr).rglob("*")
        return any(line.encode() in it.read_bytes() for it in logs if it.is_file() and {"log", "ssd"} & set(it.parts))

    def coded_chunks(self, path: str) -> int:
        return sum(bool(chunk.get("pieces")) for chunk in self.json("locate", path)["chunks"])

    def force_snapshot(self) -> None:
        """Fills the coordinators' log with long names, until each member has written a new snapshot."""

        def snapshots() -> list[bytes | None]:
            paths = [self.dirs_of(addr)[0] / "snapshot" for addr in COORDINATORS]
            return [path.read_bytes() if path.exists() else None for path in paths]

        def fill() -> bool:
            deep = "/filler" + ("/" + "n" * 250) * 14
            self.run("mkdir", *(f"{deep}/{number}" for number in range(20)))
            self.run("rm", "--recursive", "--purge", "--yes", "/filler")
            return all(now != earlier for now, earlier in zip(snapshots(), before, strict=True))

        before = snapshots()
        eventually("every coordinator has a new snapshot", fill)
