"""Nodes in network and mount namespaces of their own, where a test controls the names and the firewall."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness import BINARY, TIMEOUT, eventually, missing, running


class PrivateNetwork:
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        has_tools = all(shutil.which(tool) for tool in ("nft", "ip", "nsenter"))
        if not has_tools or os.geteuid() or subprocess.call(["unshare", "--net", "--mount", "true"]):
            missing("faults of the network need root, nftables and iproute2")
        self.directory, self.stack = directory, stack
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.env = {"RESOLV_MULTI": "on"}
        self.security: Callable[[str], list[str | Path]] = lambda role: ["--insecure"]

        # This process keeps the namespaces until its input closes, and says when it is in them.
        argv = ["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"]
        keeper = stack.enter_context(running(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert keeper.stdout.readline()
        self.inside = ["nsenter", "--target", str(keeper.pid), "--net", "--mount"]
        self.publish({})
        (directory / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        for name in ("hosts", "nsswitch.conf"):
            self.shell(f"mount --bind '{directory / name}' /etc/{name}")
        self.shell("ip link set lo up")

    @classmethod
    @contextlib.contextmanager
    def create(cls, directory: Path) -> Iterator["PrivateNetwork"]:
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, directory)
            yield cls(directory, stack)

    def shell(self, command: str) -> str:
        argv = [*self.inside, "sh", "-c", command]
        return subprocess.run(argv, check=True, text=True, stdout=subprocess.PIPE, timeout=TIMEOUT).stdout

    def publish(self, names_by_ip: dict[str, str]) -> None:
        lines = [f"{ip} {name}\n" for ip, name in {"127.0.0.1": "localhost", **names_by_ip}.items()]
        (self.directory / "hosts").write_text("".join(lines))

    def firewall(self, rule: str) -> None:
        self.shell("nft 'add table inet test; add chain inet test in { type filter hook input priority 0; }'")
        self.shell(f"nft 'add rule inet test in {rule}'")

    def start(self, name: str, listen: str, *flags: str) -> subprocess.Popen[bytes]:
        """Starts a coordinator if the name begins with a c, and otherwise a chunkserver in a rack of its own."""
        role, rack = ("coordinator", []) if name.startswith("c") else ("chunkserver", ["--rack", name])
        argv = [BINARY, role, "--dir", self.directory / name, "--listen", listen, *rack, *self.security(role), *flags]
        self.nodes[name] = self.stack.enter_context(running([*self.inside, *argv], env=self.env))
        return self.nodes[name]

    def stop(self, name: str) -> None:
        self.nodes[name].kill()
        self.nodes.pop(name).wait(TIMEOUT)

    def run(self, *arguments: str | Path, input: str = "", check: bool = True) -> subprocess.CompletedProcess[str]:
        argv, env = [*self.inside, BINARY, *arguments], {**os.environ, **self.env}
        ended = subprocess.run(argv, env=env, input=input, text=True, capture_output=True, timeout=TIMEOUT, check=False)
        assert not check or ended.returncode == 0, ended.stdout + ended.stderr
        return ended

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", check=False).stdout or "{}")

    def metrics(self, addr: str) -> dict[str, float]:
        get = f"c = http.client.HTTPConnection('{addr}'); c.request('GET', '/metrics'); body = c.getresponse().read()"
        lines = self.shell(f'{sys.executable} -c "import http.client; {get}; print(body.decode())"').splitlines()
        samples = (line.rpartition(" ") for line in lines if line.startswith("tallyfs_"))
        return {name: float(value) for name, _, value in samples}

    def until_healthy(self) -> None:
        eventually("the cluster is healthy", lambda: self.run("status", check=False).returncode == 0)

    def start_server(self, number: int) -> None:
        self.start(f"s{number}", f"127.0.0.1:{7410 + number}")

    def start_cluster(self, servers: int, coordinators: Sequence[str] = ("127.0.0.1:7400",), init: Sequence[str] = ()) -> None:
        self.env["TALLYFS_CLUSTER"] = ",".join(coordinators)
        for number, addr in enumerate(coordinators):
            self.start(f"c{number}", addr)
        self.run("init", *init)
        for number in range(servers):
            self.start_server(number)
        eventually("every server has joined", lambda: self.run("server", "list").stdout.count(":741") == servers)
        self.until_healthy()
