"""What an operator does to a cluster of the harness: commands that may fail, and stopping and starting nodes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness import BINARY, TIMEOUT, Cluster, eventually, running


def numbered(word, count, width=1000):
    """Lines for `append`. A thousand of them fill a chunk."""
    return "".join(f"{word} {number:{width}}\n" for number in range(count)).encode()


def is_alive(pid):
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    return state[0] != "Z" or int(state[17]) > 1


def happens_within(seconds, attempt):
    deadline = time.monotonic() + seconds
    while not (found := attempt()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


class Operator:
    def __init__(self, cluster, stack=None):
        self.cluster, self.stack = cluster, stack
        self.dir = Path(cluster.nodes[0]["dir"]).parent
        self.coordinators, self.servers = cluster.addrs_of("coordinator"), cluster.addrs_of("chunkserver")
        keys = self.dir / "credentials/operator.pem"
        self.login = ["--credentials", keys] if keys.exists() else []

    @classmethod
    @contextlib.contextmanager
    def of_new_cluster(cls, **shape):
        with Cluster.start(**shape) as cluster, contextlib.ExitStack() as stack:
            yield cls(cluster, stack).once_all_vote()

    @classmethod
    def of_running_cluster(cls, directory):
        return cls(Cluster(json.loads((directory / "cluster.json").read_text()))).once_all_vote()

    def once_all_vote(self):
        eventually("all vote", lambda: b"learner" not in self.run("member", "list"))
        return self

    def attempt(self, *arguments, input=b"", timeout=TIMEOUT):
        argv = [BINARY, "--cluster", self.cluster.addrs, *self.login, *arguments]
        return subprocess.run(argv, input=input, capture_output=True, timeout=timeout)

    def run(self, *arguments, input=b""):
        ended = self.attempt(*arguments, input=input)
        assert ended.returncode == 0, ended.stderr.decode()
        return ended.stdout

    def json(self, *arguments):
        return json.loads(self.attempt(*arguments, "--json").stdout or "{}")

    def node(self, addr):
        return next(node for node in self.cluster.nodes if node["addr"] == addr)

    def stop(self, *addrs, by=signal.SIGKILL):
        """With SIGKILL, none has time to react to another's death."""
        pids = [pid for addr in addrs if is_alive(pid := self.node(addr)["pid"])]
        for number in [signal.SIGSTOP, by] if by == signal.SIGKILL else [by]:
            for pid in pids:
                os.kill(pid, number)
        eventually("they have stopped", lambda: not any(map(is_alive, pids)))

    def start(self, *addrs):
        for node in map(self.node, addrs):
            log = self.stack.enter_context(open(self.dir / f"logs/{node['name']}.log", "a"))
            node["pid"] = self.stack.enter_context(running(node["argv"], stderr=log)).pid

    @contextlib.contextmanager
    def dead(self, *addrs):
        self.stop(*addrs)
        yield
        self.start(*addrs)

    def dead_nodes(self):
        return [node["name"] for node in self.cluster.nodes if not is_alive(node["pid"])]

    def start_blank_coordinator(self):
        """Gives its address, which is a new one."""
        reserved = self.stack.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        addr = "{}:{}".format(*reserved.getsockname())
        argv = [BINARY, "coordinator", "--listen", addr, "--dir", self.dir / addr, "--cluster", f"{self.cluster.addrs},{addr}"]
        if self.login:
            argv += ["--credentials", self.dir / "credentials/coordinator.pem"]
        self.cluster.nodes.append({"name": addr, "role": "coordinator", "addr": addr, "dir": self.dir / addr, "argv": argv})
        self.start(addr)
        return addr

    def destroy(self, *addrs):
        self.stop(*addrs)
        for addr in addrs:
            shutil.rmtree(self.node(addr)["dir"], ignore_errors=True)

    def holders(self, path):
        """The servers that hold a file's last chunk."""
        return self.json("locate", path)["chunks"][-1]["replicas"]

    def back_up(self):
        self.run("backup", self.dir / "catalog")
        return self.dir / "catalog"

    def lose_coordinators_and_start_from(self, backup):
        """Steps 1 to 3 of the guide's restore."""
        first = self.coordinators[0]
        self.destroy(*self.coordinators)
        self.run("restore", backup, "--dir", self.node(first)["dir"], "--advertise", first)
        self.start(*self.coordinators)

    def lose_coordinators_and_restore(self, backup):
        """Steps 1 to 5 of the guide's restore."""
        self.lose_coordinators_and_start_from(backup)
        self.run("accept-loss", "--yes", "--timeout", "1m")
