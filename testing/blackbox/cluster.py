"""A `tallyfs dev` cluster, and the things that can be done to its nodes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

FIRST_GROUP = 61000


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def enter_own_network():
    """Runs this program again in a network namespace of its own, where packet rules can harm nothing else."""
    if os.environ.get("BLACKBOX_ISOLATED") != str(os.getpid()):
        os.environ["BLACKBOX_ISOLATED"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def exchange(a, b):
    spare = a.rename(a.with_name("spare"))
    b.rename(a)
    spare.rename(b)


class Node:
    """One process. With a group id of its own, packet rules can tell its sockets from the others'."""

    def __init__(self, entry, root, group):
        self.name, self.role, self.addr = entry["name"], entry["role"], entry["addr"]
        self.argv, self.dir, self.group = entry["argv"], Path(entry["dir"]), group
        self.port = self.addr.rsplit(":", 1)[1]
        self.log = root / "logs" / f"{self.name}.log"
        self.image = root / "images" / self.name
        self.former = root / f"former-{self.name}"
        self.process = None
        # Bound but not listening, so that no other cluster on this machine takes the port while the node is down.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", int(self.port)))

    def start(self):
        if self.process is None:
            with open(self.log, "ab") as log:
                self.process = subprocess.Popen(self.argv, stdout=log, stderr=log, group=self.group)

    def stop(self, how=signal.SIGKILL):
        if self.process is not None:
            self.process.send_signal(how)
            self.resume()
            self.process.wait()
            self.process = None

    def died(self):
        return self.process is not None and self.process.poll() is not None

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe(self):
        shutil.rmtree(self.dir)
        self.dir.mkdir()

    def change_disk(self):
        """Exchanges the disk for the one that was taken out last time, which may be minutes old, or for a blank."""
        self.former.mkdir(exist_ok=True)
        exchange(self.dir, self.former)

    def take_image(self):
        shutil.rmtree(self.image, ignore_errors=True)
        self.pause()
        time.sleep(0.1)
        shutil.copytree(self.dir, self.image)
        self.resume()

    def restore_image(self):
        shutil.rmtree(self.dir)
        self.image.rename(self.dir)

    def is_drained(self):
        """Whether a chunkserver's log is empty, so that every replica's bytes are in its own file."""
        try:
            return not any(f.stat().st_size for f in self.dir.glob("log/*"))
        except FileNotFoundError:
            return False

    def open_replica(self, chunk, mode):
        """The file of a chunk's current replica, under either of its names."""
        name = self.dir / "chunks" / f"{chunk['handle']}.v{chunk['version']}"
        try:
            return open(f"{name}.partial", mode)
        except FileNotFoundError:
            return open(name, mode)

    def data_files(self):
        """The replicas, log segments and indexes that aren't empty, newest first."""
        files = [f for pattern in ("chunks/*.v*", "log/*", "log-*") for f in self.dir.glob(pattern) if f.stat().st_size]
        return sorted(files, key=lambda f: -f.stat().st_mtime)


class Cluster:
    """`dev` lays the cluster out and forms it. Its nodes are then run again from their argv, as our children."""

    def __init__(self, binary, root, chunk_size, coordinators=5, isolated=False):
        self.binary, self.root, self.chunk_size, self.isolated = binary, root, chunk_size, isolated
        listing = root / "cluster.json"
        dev = subprocess.Popen(
            [binary, "dev", "--dir", root, "--chunk-size", str(chunk_size), "--repair-delay", "5s",
             "--coordinators", str(coordinators)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            if not wait_until(listing.exists, 60):
                raise RuntimeError("tallyfs dev didn't come up")
            plan = json.loads(listing.read_text())
        finally:
            dev.terminate()
            dev.wait()
        self.addrs = plan["cluster"]
        self.nodes = [Node(n, root, FIRST_GROUP + i if isolated else None) for i, n in enumerate(plan["nodes"])]
        self.servers = [n for n in self.nodes if n.role == "chunkserver"]
        self.coordinators = [n for n in self.nodes if n.role == "coordinator"]
        self.gateway = next(n for n in self.nodes if n.role == "gateway")

    def __enter__(self):
        self.start_all()
        wait_until(self.healthy, 60)
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.stop()

    def start_all(self):
        for node in self.nodes:
            node.start()

    def argv(self, *args):
        return [self.binary, "--cluster", self.addrs, *map(str, args)]

    def run(self, *args, stdin=b""):
        return subprocess.run(self.argv(*args), input=stdin, capture_output=True, timeout=300)

    def query(self, *args):
        """A listing as JSON, or None if there was none."""
        out = self.run(*args, "--json", "--timeout", "3s").stdout
        return json.loads(out) if out else None

    def healthy(self):
        status, members = self.query("status"), self.query("member", "list") or []
        voting = [m for m in members if m["role"] in ("leader", "voter") and m["condition"] == "up"]
        return bool(status and status["healthy"] and status["servers_up"] == len(self.servers)
                    and not status["under_replicated"] and not status["unsealed_leases"]
                    and len(voting) == len(self.coordinators))

    def whole(self):
        return self.healthy() and self.run("fsck").returncode == 0

    def node_at(self, addr):
        return next((n for n in self.nodes if n.addr == addr), None)

    def leader(self):
        return self.node_at((self.query("status") or {}).get("leader")) or self.coordinators[0]

    def await_drained(self):
        if not wait_until(lambda: all(server.is_drained() for server in self.servers), 60):
            raise RuntimeError("the logs weren't drained within a minute of the last append")

    def holders(self, path):
        """The servers of a file's last chunk, primary first."""
        chunks = (self.query("locate", path) or {}).get("chunks")
        if not chunks or len(chunks[-1]["replicas"]) != 3:
            return self.servers[:3]
        last = chunks[-1]
        return [self.node_at(a) for a in sorted(last["replicas"], key=lambda a: a != last["primary"])]

    def block(self, calls):
        """Drop the packets of each (caller, callee). A caller of None is the command-line clients."""
        rules = "".join(f"meta skgid {a.group if a else os.getgid()} tcp dport {b.port} drop\n" for a, b in calls)
        script = f"flush ruleset\ntable inet cut {{\nchain out {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
        if self.isolated:
            subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
